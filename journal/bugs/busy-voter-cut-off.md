# In a loss, a voter that is short of CPU stops itself

Open. A tester of losses found it on real daemons.

## How it showed

Three of six daemons said `cut_off` for 11 to 18 s, in a loss of 24%.

## Cause

A poll that is refused as `overloaded` never reaches the core. So the gate sees a caller's pause, which is what the test plays, and holds the node to its floor.

## What was tried

[A gate that judges only its draws](../gate-by-draws.md), which is unfinished.

## Test

`TestCallersPauseCanStopItsNodeUnderTheFloor` is expected to fail.
