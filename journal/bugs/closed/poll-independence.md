# A voter whose schedules overlap meets too few peers

Fixed in d274ef7, with two cases of K9. Found by a tester who repeated earlier trials, and in [unseen-rounds.md](../../unseen-rounds.md).

## How it showed

Among 1,000 nodes, a voter that opened each schedule before the last one's results were in met 252 to 257 peers in 20 rounds, where independent draws meet 333.

## Cause

The node can't tell a schedule that replaces another from one that runs beside it. It lent the older one's dealing history for one round, and gave the newer a fresh one if both still ran. A poll lasts up to three rounds.

Rounds that nobody saw were taken back only when a schedule ended, and not when a result was dropped or a call of `Poll` cancelled.

## Fix

The two share one history until the older ends, or has shown two rounds that were dealt after the newer began. It then leaves with a copy, so neither starts afresh. Every poll ends in one function, which takes an unseen round back, unless [its peers could have caused that](late-peers-dealt-again.md).

| Peers met in 20 rounds (332.4 if independent) | Before | After |
|---|---|---|
| A new schedule every 2 rounds, overlapping | about 250 | 326 to 331 |
| Every 8 rounds | about 250 | 329 to 332 |
| A reader that stalls | 296 | 330 to 333 |
| Every other call of `Poll` cancelled at once | 278 | 330 to 332 |

## Test

Five new ways in `TestEveryWayOfPollingMeetsAsManyPeersAsIndependentRoundsDo`. The overlapping ones passed on the old code until their polls were made to last until the timeout: the puppets had replied too quickly.

## Cost

Two schedules of one user that run side by side meet much the same peers for their first seconds. Each is independent in itself.
