# A first map after a move of family is refused, with wrong advice

Fixed. Found by a tester of the operator's tools.

## How it showed

Under a file with no choice of map, the manual's second step was refused, and so was the spelling that the error advised.

## Cause

A doubt compared `min-prefixes` in two files, in which it was for different units.

## Fix

[One rule](moved-floor-unchecked.md) compares each unit's floor with that same unit's.

## Tests

`TestAFirstMapFollowsAMoveOfFamilyUnforced`.

## Cost

None.
