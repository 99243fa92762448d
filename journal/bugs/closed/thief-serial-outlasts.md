# A thief's serial stops the timer after the change of keys

Fixed. Found by a tester of the operator's tools.

## How it showed

After a leap to just under the highest serial that `publish` allows, `rotate` worked and the next file was refused.

## Cause

The serials started afresh only from that very limit.

## Fix

They do so whenever under a million are left.

## Tests

`TestOneChangeOfKeysLeavesSerialsWhicheverAThiefHasPicked`.

## Cost

Nodes of 0.6.0 that took such a leap can't follow, as after a higher one.
