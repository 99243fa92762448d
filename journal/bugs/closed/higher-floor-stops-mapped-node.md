# Under a map, a much higher floor gives a false `cut_off` for 7 s

Fixed. Found by a tester of serving.

## How it showed

With every provider over its cap, a floor that rose from 400 to 560 or more stopped nodes, though their counts rose with it.

## Cause

Tries from under the old cap were held to the new floor.

## Fix

If the count meets the new floor only under the new cap, the node drops the tries so far and serves on, and later ones decide.

## Tests

`TestAHigherFloorStopsAMappedNodeOnlyIfItsOwnCapLeavesTooFew`, which also has a floor that is too high and a cut at the same moment.

## Cost

A cut that has begun just before such a step is noticed as if it had begun at the step.
