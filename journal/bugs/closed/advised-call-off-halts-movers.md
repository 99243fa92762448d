# Calling off a move as the command advises halts the nodes that have moved

Fixed. Found by a tester of [map-called-off-low-floor](map-called-off-low-floor.md).

## How it showed

After `network set asmap=none moved-min-prefixes=`, all 20 nodes with the map counted 12 prefixes and required 19.

## Cause

The advice left one floor for two units, and each doubt passed a file with one floor. The random test never gave `moved-min-prefixes`.

## Fix

The advice is to give `min-prefixes`. A file that is not forced must have a floor of their own for nodes that count as the file in force does.

## Tests

`TestNodesThatHaveMovedAreNotLeftWithoutAFloor`. `TestNoSeriesOfUnforcedCommandsGivesAUnitAWrongFloor` now gives and removes that key too. In the tester's script the command is refused, and all 20 serve.

## Cost

Going back to one floor needs `--force`, even if no node has moved, or all have.

## What failed

With that rule alone, the random test removed the key without a change of unit, which halted the nodes that had not moved. That is doubted too. The older doubts stay: they judge a floor's size, or protect nodes in a third unit.
