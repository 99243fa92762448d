# A reader of EachVote that stalls behind the Go client can meet too few peers

Fixed by [stated users](../../stated-users.md). The sections before "The fix" describe dc743fb. Found by a tester of the clients. It is what [each-vote-stalls-repeat](each-vote-stalls-repeat.md) left behind a daemon.

## How it shows

A daemon joins 1,000 nodes, and a reader stalls at the first vote of some polls. Twenty results in a row should hold 0.98 of the peers of independent ones, or more. Chance moves each figure by about 0.005.

| Stall | Met | Now |
|---|---|---|
| None | 0.996 | 0.996 |
| 2 s at every third, fourth or tenth poll | 0.953, 0.942, 0.967 | 0.986, 0.984, 0.992 |
| 1.5 s at every third | 0.939 | 0.979 |

## Cause

Single votes are not paced, so the daemon hands the result over while the reader stalls. The client drops it as stale and opens a new stream, but the node has counted it as seen. The polls behind it counted too.

## What was mended

Those behind it are now [taken back](given-up-polls-count.md), since the stream ends at a result.

## What was left

The dropped result still counts. The client could name it in its last frame, as it does for [rounds](whendue-reopened.md), if a schedule remembered the polls that it has shown. That was not built.

## The fix

The Go client counts every result that it has asked for and not yielded, and reports the count in its next frame or its last. The node needs no memory of which they were.

Behind a real daemon among 1,000 nodes, two readers that stalled for 1.5 s at every third poll met 0.995 and 1.002, in 154 results each. Two that stalled for 2 s met 0.990 and 1.008.

## Tests

`TestAResultThatTheGoClientDropsAfterAStallAtAVoteDoesNotCount`.
