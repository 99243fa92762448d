# A slow reader of StreamPolls is shown votes whose poll never ends

Open. Found by a tester of the clients. It is what remains of [each-vote-starves-results](each-vote-starves-results.md) for readers of the API. The API says that a poll's result follows its single votes.

## How it showed

On a network of 24 daemons, two are killed, so that polls last until their timeout. A JSON pipe asks for `StreamPolls` of 20 with `eachVote`, and takes 30 ms for each message. Of the polls whose votes it was shown, 14 of 38 and 16 of 44 had neither a result nor a refusal. At b4fec10 it was 18 of 38. A prompt reader had an outcome for all 88.

A reader that tallies single votes is left with open tallies, which may hold only the quickest votes.

## Cause

The library ends such a poll with `ErrExpired`. But `deliver` in server/poll.go drops any event that has gone stale while the reader was behind, a refusal too, and `whileRead` drops all open polls. Neither knows which polls' votes have gone out.

The server could note those, and send a refusal for each that it drops. That was not tried.
