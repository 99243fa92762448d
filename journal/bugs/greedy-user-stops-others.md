# In a loss, greedy users stop the node

Open. A tester of losses found it on real daemons.

## How it showed

Beside two users of 400 peers a second, a usual one got 25% of its rounds in a loss of 23%.

## Cause

`claimForNeed` adds up claims beyond the cap on draws, and `reportPace` takes the excess for draws that fairness lacks.

## What was tried

[A gate that judges only its draws](../gate-by-draws.md), which is unfinished.

## Test

`TestGreedyUsersCanStopAnotherUnderTheFloor` is expected to fail.
