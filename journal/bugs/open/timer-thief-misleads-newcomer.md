# A thief of the timer's key gives a newcomer any floor that the timer could have reached

Open. It is what [the bound on a timer's key](../../timers-key.md) leaves. Found by reasoning about that bound.

## How it shows

A node starts from a local file that is 100 days old, with the floor 1,000. It takes a thief's file with the floor 200, which every running node refuses. If that has a higher serial than the network's, it keeps it until the keys change, and warns that most peers have another file.

The thief can also move every node's floor and sizes by 2% a day, and can hold up all publications but a change of keys, by using up the serials.

## Cause

The node allows a step for each day since the last confirmation that it has. An honest timer could have made that file. A node whose files have no date at all so allows any floor.

## What was considered

Neither was built.

| Idea | Why not |
|---|---|
| Bound the timer's whole way from the publishers' last floor | Every network that changes would then need its publishers every few weeks, or halt. |
| Take a large move only once most drawn peers have it | It helps only a newcomer that is not cut off, and a low floor does no harm to that one. |

A recent local file narrows it.

## Test

`TestANewcomerWithAnOldFileTakesNoFloorThatRunningNodesRefuse`, which is expected to fail.
