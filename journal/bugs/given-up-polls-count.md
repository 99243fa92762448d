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

The daemon waits like that for a reader of `StreamPolls` that is not paced. A loop that breaks at a result loses nothing, and neither does a poll that ends at its `Timeout`.

## Cause

The round that was given up counts as dealt, so the caller goes through the view in fewer of the rounds that it sees.

## What was tried

Taking such rounds back gave 1.00 for the first caller, but let late peers triple their share. The node can't tell a caller that would have left anyway from one that a peer has kept waiting. A bias that peers can steer is worse than repeats that they can't.

## Test

`TestACallerThatGivesUpHalfOfItsPollsMeetsTooFewPeersInTheRest`
