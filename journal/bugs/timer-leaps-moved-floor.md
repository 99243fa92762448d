# In a move, the timer raises the other floor by 9%

Fixed. Found by a tester of the publishers.

## How it showed

A timer whose node had not moved confirmed a leap of `moved-min-prefixes` from 32 to 35.

## Cause

It stepped from its node's floor, and the edit took the result for that of moved nodes.

## Fix

`File.AsCountedAt` lets a census set and confirm only the floor under which it was taken.

## Tests

`TestEachStepOfAMoveConfirmsAFloorOnlyWhereItsUnitIsCounted` goes through a move of the map, the family and the prefix length. The tester's script passes.

## Cost

The other floor's confirmation lapses, so those nodes go by their usual size too.
