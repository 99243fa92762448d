# In a loss of a quarter, some nodes stop

Fixed by [laps](../../laps.md), with which each node bears a quarter. `TestLossesOfJustOverAQuarterStopNobody` holds that. The rest of this file is from before.

The lab showed it once it judged each node in a loss, and not only their sum. Each node can be shown to bear only 23%, and a small network two prefixes less.

## How it shows

In `quarter-lost` with 500 nodes the survivors serve about 97% of their rounds, and some stop. With 125 nodes the network halts. In `slow-rolling-restart` with 125, a quarter of the nodes stop for a while.

## Cause

We had blamed chance. But of 44 stops that we traced among 125 nodes, in 26 the memory itself held a prefix fewer than the node needs. A node counts neither its own prefix nor one that it has yet to hear of, and it forgets a peer that is down. Churn so hides about a point, and a rolling restart several.

## What was tried

A least share of 73% stopped fewer, but left [too little margin](../../gate-by-draws.md#the-margin). A caller of 80 samples a second has no more to even out its luck, however much the node draws.

[Draws that repeat no prefix](../open/k2-timed-cuts.md#draws-that-repeat-no-prefix) vary less over 5 minutes, and so might go deeper. With them all 10 modelled nodes stopped at 25% lost, where none does otherwise.

## What is left

Fairness wins, so the manual and the lab's judge now state 23%. The judge demands service while 76% of the network, and the node's own prefix, have run for 20 s. That is a weaker promise, and no fix.

## Test

`TestEachNodeBearsTheDeepestLossThatItMust` holds that depth. `TestLossOfAQuarterIsMostlyServedThroughButStopsSomeNodes` is expected to fail.
