# After a network drops its map, the timer halts the nodes that still have it

Fixed. Found by a tester of the operator's tools.

## How it showed

One run took their floor from 10 to 19, and 0 of 23 served.

## Cause

Any file with a family or a map was taken for a move to fewer prefixes, whichever key was moving.

## Fix

The file's unit is compared with its `unmoved-unit`.

## Tests

`TestOnTheWayToAWiderUnitTheNarrowerKeepsItsFloor`.

## Cost

None. A file without that key is read as before.
