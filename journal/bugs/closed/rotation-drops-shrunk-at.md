# A change of keys in a cut drops `shrunk-at`

Fixed before it was released. Found by a tester of [merged files](../../files-at-once.md).

## How it showed

The change had serial 2, and a loss was accepted elsewhere at serial 3. Afterwards no node had that key.

## Cause

A `shrunk-at` above the newest serial was taken for one from before the serials started afresh.

## Fix

A merger has the highest serial of its files, unless that is a thief's leap.

## Tests

`TestAnAcceptedLossOutlastsAChangeOfKeysWithALowerSerial`.

## Cost

None.
