# The first step of a move to one family halts a confirmed network

Fixed. Found by a tester of the publishers.

## How it showed

After a crowd had left, all 20 nodes served under a confirmed floor. None did once the move was published.

## Cause

A node that had not moved kept its floor but lost its confirmation, so every size that had been set aside counted again.

## Fix

That of [a first map](first-map-drops-usual-size.md). Such a node keeps the date of its own floor.

## Tests

`TestEachStepOfAMoveConfirmsAFloorOnlyWhereItsUnitIsCounted` goes through a move of the map, the family and the prefix length. The tester's script passes.

## Cost

None of its own.
