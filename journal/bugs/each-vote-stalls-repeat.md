# A reader of `EachVote` that stalls gets results that repeat peers

Open. It is what the fix of [slow-reader-repeats](slow-reader-repeats.md) left. A tester of the polls found the fault in the first attempt.

## How it shows

A reader stalls for 2 s at a single vote of every third, fourth or tenth poll, and acts only on results. Twenty results in a row then hold 0.97, 0.96 and 0.96 of the peers of independent ones, where 0.98 is promised.

## Cause

A poll of which a vote was shown counts as seen, though its result expires. Its seats come again sooner, counted in the results that the reader got.

## What was tried

b09baa9 took such a poll back, and those readers met 1.00. But a reader may stop at 15 votes of 20, act on them, and then be busy. Its voters came again at once: with a stall after every first, fourth or tenth poll it met 0.79, 0.91 and 0.96, against 0.98 to 1.00 before. That is worse, so the commit was undone.

Taking a poll back only if under half of its votes were shown might serve both. It was not built.

## Tests

`TestAReaderThatStallsAtASingleVoteHasResultsThatRepeat` shows it. `TestAReaderThatActsOnAnEarlyQuorumAndThenStallsHasIndependentVoters` holds the other side.
