# A caller that gives up many polls meets too few peers in the rest

Open. It is the cost of the fix of [late-peers-dealt-again](late-peers-dealt-again.md), and was measured with it.

## How it shows

Among 1,000 peers, 20 results in a row should hold 0.98 of the peers of independent ones, or more.

| Caller | Meets |
|---|---|
| Cancels every other call of `Poll` after 100 ms | 0.85 |
| Ends each schedule while it waits for the third result | 0.87 |
| For the fifth | 0.97 |
| For the 21st | 1.00 |

The daemon waits like that for a reader of `StreamPolls` that is not paced. A poll that ends at its `Timeout` loses nothing, and neither does a loop without `EachVote` that breaks at a result.

With `EachVote` that loop does lose, if its polls overlap, since the reader has come for all that are open. Breaking at the first, second or fourth result meets 0.87, 0.89 and 0.96, where b4fec10 gave 0.97, 0.98 and 0.99. A tester of the fix found that on the simulated clock. It did not show clearly among 48 daemons.

## Cause

The round that was given up counts as dealt, so the caller goes through the view in fewer of the rounds that it sees.

## What was tried

Taking such rounds back gave 1.00 for the first caller, but let late peers triple their share. The node can't tell a caller that would have left anyway from one that a peer has kept waiting. A bias that peers can steer is worse than repeats that they can't.

A second reader did not refute that. Letting such a call prolong all rests alike, as an expired poll of `EachVote` does, gave late peers nothing, but still met 0.84. For a context with a deadline, ending the poll there with the votes so far would leave no round unseen; that was not tried.

## Tests

`TestACallerThatGivesUpHalfOfItsPollsMeetsTooFewPeersInTheRest` and `TestALoopOverSingleVotesThatBreaksAtAResultMeetsTooFewPeers`.
