# A slow reader of StreamPolls was shown votes whose poll never ended

Fixed. Found by a tester of the clients. It is what remained of [each-vote-starves-results](each-vote-starves-results.md) for readers of the API. The API says that a poll's result follows its single votes.

## How it showed

On a network of 24 daemons, two are killed, so that polls last until their timeout. A JSON pipe asks for `StreamPolls` of 20 with `eachVote`, and takes 30 ms for each message. Of the polls whose votes it was shown, 14 of 38 and 16 of 44 had neither a result nor a refusal. At b4fec10 it was 18 of 38. A prompt reader had an outcome for all 88.

A reader that tallies single votes was left with open tallies, which may hold only the quickest votes.

## Cause

The library ends such a poll with `ErrExpired`. But the server took an event, waited for the reader, and dropped the event if it had gone stale, a refusal too. And when it ended the schedule of a reader that was away, it dropped all open polls.

## Fix

The server waits after it has sent an event, so it holds none that could go stale. When it ends a schedule, it sends the refusal `expired` for each poll whose votes have gone out.

## Test

`TestPollWhoseVotesWereSentHasAnOutcome`.
