# A reader of `EachVote` that stalled got results that repeated peers

Fixed. It is what the fix of [slow-reader-repeats](slow-reader-repeats.md) left. A tester of the polls found the fault in the first attempt.

## How it showed

A reader stalls for 2 s at a single vote of every third, fourth or tenth poll, and acts only on results. Twenty results in a row then held 0.97, 0.96 and 0.96 of the peers of independent ones, where 0.98 is promised.

## Cause

A poll of which a vote was shown counted as seen, though its result expired. Its seats came again sooner, counted in the results that the reader got.

## Fix

The node can't see whether a reader has acted on the votes or waited for the result, so it serves both. Such a poll no longer counts towards any seat's rest, but its own seats rest as if it had been used. The seats that were drawn during the stall fill the gap. Readers that stall at the first, sixth, twelfth or last vote now meet 0.988 or more.

## What failed

- b09baa9 took such a poll back. But a reader may stop at 15 votes of 20, act on them, and then be busy. With a stall after every first, fourth or tenth poll it met 0.79, 0.91 and 0.96.
- Taking it back only if under half of its votes were shown. A reader that stalls at the twelfth still met 0.974. And six votes can defeat a poll: the first six voters of a reader that stalls there met 0.89, where the fix gives 0.96.

## Tests

`TestAReaderThatStallsAtASingleVoteHasIndependentResults`, `TestVotersWhoDefeatAPollBeforeAStallDoNotComeAgainAtOnce` and `TestAReaderThatActsOnAnEarlyQuorumAndThenStallsHasIndependentVoters`.

## Cost

None was found for a reader that acts on early votes. Among 1,000 peers, with a stall of 2 s after every second or tenth poll, its quorums of 15 meet 1.005 and 0.999 of a prompt reader's, and 0.99 without the fix. Its first six voters meet 1.01 either way. No packet is added. Each poll that expires takes two passes over the client's seats, 17 µs on a busy machine.
