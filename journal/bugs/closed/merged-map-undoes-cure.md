# A merger joins one file's map with another's floor

Fixed before it was released. Found by a tester of [merged files](../../files-at-once.md).

## How it showed

A first map and a cure were published on two sides of a cut. Afterwards 1 of 13 nodes served. The other way round, as merged-floor-too-low, nodes without the map got its floor of 13 for 28, and both halves of a split served.

## Cause

The map, `private` and the prefix lengths were topics of their own, though a floor means nothing without them.

## Fix

They go with the floor. Only the choice among maps is still apart.

## Tests

`TestAFloorIsNeverMergedWithAnotherUnit`.

## Cost

Of a new unit and a new floor that are published at once, one loses, and is told.
