# Standby: one rule for nodes that can't vote

## The problem

Two faults pulled opposite ways. Nine daemons without an application among 40 cost everyone 23% of the votes, so they should not be sampled. But 15 of 50 voters that restarted as not serving, as the manual said, held the network under its floor for good. Withdrawing the nine would do the same to a floor of 32.

## Options

| Rule | Fault |
|---|---|
| They withdraw, and do not count | The deadlock, now without anyone asking for it |
| They count for the floor, and are never returned | The floor no longer bounds anything. With every honest node syncing, attackers get all samples |
| They withdraw, and return when their own node is under its floor | The network serves, they withdraw, it halts: no steady state |
| The drawer estimates how many vote, and seats the rest with the chance that makes up the floor | Right on average, but attackers have too large a share while the estimate lags a mass crash |
| **The drawer keeps an account** (shipped) | None found |

Only the last was built; the others fail by argument.

What the floor buys is that no prefix gets more than one seat in `required`. A try finds a given prefix once in `remembered`, so that holds if each try owes `required/remembered` of a seat. A winner on standby is passed over unless the draws would then owe over 32 seats. There is no estimate, so there is no lag, and silent prefixes use up the same slack as those on standby.

Whether to be on standby is the node's own decision: by a call, or because it has no application while most of its draws say that they vote. We first meant to leave that to callers that poll. But one stray `peersample poll` in a network that does not vote would then have favoured attackers who claim to.

## Results

`go test -v -run 'CannotVote|Standby|Withdrawn' ./internal/node/protocol/core`, on simulated cores.

| Case | Before | Now |
|---|---|---|
| 15 of 65 without an application, floor 40 | 23% of samples | 0 of 240,000 |
| 9 of 40, floor 24 | 23% | 0 of 148,800 |
| 9 of 40, floor 32 | 23% | 6.2%, which is the 2 seats in 32 that 30 other voters leave open |
| 10 attackers of 100, every honest node on standby, floor 80 | | 12.3% hostile; the floor allows 12.5% |
| 15 of 50, and all 50, restart to sync | Never serves | Serves after 8 s |

The third row is the price of safety, and the cure is to start more applications. The lower floors of the first two rows are not to be copied: attackers in a tenth of all prefixes never go on standby, so with 65 nodes and a floor of 40 they could get 16%. With the right floor of 52, the 15 get 5.8%, and 15.4% once five voters have left.

## Wrong guesses

- The account began at zero, with no debt allowed. Ten nodes with a floor of 8 have no slack to earn, so chance seated the one node on standby again and again. It now begins with its whole allowance.
- We left a node without an application silent, so that it would pay nothing. Every poll that held one then lasted until its timeout. In a network that votes it now declines.
- An expired reply used to withdraw a node, even where nobody else had ever polled. It is now the same as no reply.
- Clones of one key were counted as withdrawn, since the exchange marks their answers so.

## Left

After a restart of all, nodes without an application are sampled until they have seen most draws vote, and for one tenure more. Saving that verdict with the memory would close the gap. A prefix that has both kinds of host loses the draws of those on standby, rather than passing them to its voters.
