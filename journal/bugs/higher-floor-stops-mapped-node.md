# Under a map, a much higher floor gives a false `cut_off` for 7 s

Open. Found by a tester of serving.

## How it showed

With every provider over its cap, a floor that rose from 400 to 560 or more stopped nodes, though their counts rose with it.

## Cause

By reading, tries from under the old cap are held to the new floor.

## Fix

None was tried.

## Tests

`TestAMuchHigherFloorStopsAMappedNodeForSeconds`.

## Cost

None.
