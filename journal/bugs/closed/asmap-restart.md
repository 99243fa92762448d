# A node that gets an AS map at a restart refuses for days

Fixed for a node whose floor is confirmed: see `TestAMapThatComesDuringAVisitStopsNobodyWhoseFloorIsConfirmed`. Any other needs `reset-reach`, as the runbook says. What follows is about the conversion of 32f5efc, which went with [the buckets](../../as-quota.md). Found by a tester of the operator's tools.

## How it showed

Four nodes were restarted with a map that halved the count. They kept the usual size of 23, and refused with 12 live.

## Cause

The size was saved without its unit.

## Fix

The memory holds how many prefixes its hosts made. A start scales the size by what they make under the rules in force. `policy.Weigh` counts a capped AS by the buckets that its ranges fill on average, so unchanged rules give a factor of 1.

## Test

`TestARestartConvertsTheUsualSizeToTheUnitOfAMap` and `TestWeightIsTheMeanCountWhateverTheSecret`.

## Cost

Format 3, and a pass over the hosts at each save, outside the node's lock. An older memory has no weight, so a map that comes with the upgrade itself still needs `reset-reach`.

## Not taken

Counting the buckets themselves. Their secret is new at each start, so the saved hosts would fill fewer, and every restart would lower the size.
