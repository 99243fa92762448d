# A step of the floor makes every node young at once

Fixed; no release had it. Found by a tester of the fix of [map-removed-size-too-low](map-removed-size-too-low.md).

## How it showed

Among 82 daemons with an AS map, a signed file raised the floor from 59 to 60, and so the cap by one. A crowd of 40 then stayed for 90 s. When it left, all 73 that had taken the file halted. Those of 0fcc0b2, and those that ignore publishers, served.

## Cause

The higher cap added over 3% to the count, so each node started its time served afresh, and took the crowd for its usual size.

## Fix

A cap that at most doubles keeps the time served. The memory holds four hosts of each bucket, which is enough to convert the size.

## Test

None is left. Under [the quota](../../as-quota.md) the cap has no steps, and does not touch the time served.

## Cost

None. A node that was off during the step is still [young](k19-passing-crowd.md) when it returns.
