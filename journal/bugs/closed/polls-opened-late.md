# A daemon's pause at the start of Polls cost the reader every single vote

Fixed. Found by a tester of the core and the clients. It came with the fix of [each-vote-starves-results](each-vote-starves-results.md), and was in no release.

## How it showed

The daemon stood still for 1.25 or 1.35 s while the Go client opened `Polls` with `EachVote`. A prompt reader then got its results, and none of their 2,160 votes singly. With the pause just after the opening it got all.

## Cause

The client can date a poll only from when it asked for the stream. So each vote looked too old to be shown singly, and no result looked old enough for the stream to be replaced.

## Fix

A vote that looks too old, though the reader was waiting for it, makes the client open a new stream, unless an earlier message has come within half a second of its poll's start.

The first fix lacked that exception. A tester found that a stall of 0.8 to 0.95 s in mid-stream then cost a prompt reader one to three polls, since the client took the polls that were made up for a late start.

## Test

`TestPollsThatOpenLateStillGiveSingleVotes`, `TestLateVoteReplacesOnlyAStreamThatMayHaveBegunLate`.
