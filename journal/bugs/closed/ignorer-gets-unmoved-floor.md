# A node with `ignore-publishers` halts when it moves to one family

Fixed. Found by a tester of the publishers.

## How it showed

It took the floor 18 for 12, and reached 14 prefixes.

## Cause

Under that setting the node and `check` each skipped the choice between the two floors, even for the local file.

## Fix

Both call `policy.FloorUnder`.

## Tests

`TestEachStepOfAMoveConfirmsAFloorOnlyWhereItsUnitIsCounted` goes through a move of the map, the family and the prefix length. The tester's script passes.

## Cost

A flag that just repeats the file's `min-prefixes` is taken for that, and not for a floor of the node's own.
