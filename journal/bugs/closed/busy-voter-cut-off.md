# In a loss, a voter that is short of CPU stops itself

Fixed. A tester of losses found it on real daemons.

## How it showed

Three of six daemons said `cut_off` for 11 to 18 s, in a loss of 24%.

## Cause

A poll that is refused as `overloaded` never reaches the core. So the gate sees a caller's pause, which is what the test plays, and holds the node to its floor.

## Fix

[The gate now judges only its draws](../../gate-by-draws.md), and a user may lag by up to 30 s. None of six daemons said `cut_off`. After a longer pause that user alone is refused for 4 s.

## Test

`TestUsualCallerIsServedThroughItsOwnPauseAndSoonAfterALongOne`.
