# In a move, the timer raises the other floor by 9%

Fixed. Found by a tester of the publishers.

## How it showed

A timer whose node had not moved confirmed a leap of `moved-min-prefixes` from 32 to 35.

## Cause

It stepped from its node's floor, and the edit took the result for that of moved nodes.

## Fix

`File.AsCountedIn` lets a census set and confirm only the floor of the unit that it states. If a wider count falls under both floors, it lowers both.

## Tests

`TestEachStepOfAMoveConfirmsAFloorOnlyWhereItsUnitIsCounted` goes through a move of the map, the family and the prefix length. The tester's script passes.

## Cost

The other floor's confirmation lapses, so those nodes go by their usual size too.

## What failed

The first fix guessed the unit from the node's floor. A tester of files made the two floors equal, and the cure of a loss went to the wrong nodes.
