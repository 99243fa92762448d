# In a move, `rotate --from` gives unmoved nodes an old floor

Fixed. Found by a tester of [signed files](../../files-at-once.md).

## How it showed

The first file had the floor 18. After a cure with 12 and a first map with 11, `rotate --from` that file, with the map and 11, gave 18 to nodes without the map. 1 of 16 served.

## Cause

The edit made the move anew from the trusted file, and so left its floor to the nodes that had not moved.

## Fix

The floor in force may be the thief's, so neither is taken unasked. Where they differ, the command asks for both floors. It does the same for `unmoved-unit`.

## Tests

`TestAnOlderFileDoesNotSetTheUnmovedFloorUnasked`.

## Cost

One more value to give. `--force` skips the question, as it does that for the map.
