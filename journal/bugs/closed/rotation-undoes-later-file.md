# A draft of a change of keys undoes later files

Fixed. Found by a tester of the publishers' tools.

## How it showed

Seeds that were added while the draft waited were gone from 8 of 8 nodes. Its serial was lower than theirs, so 8 of 8 nodes of 0.6.0 obeyed the replaced key.

## Cause

A change of keys outranks everything, and repeated all settings.

## Fix

It sets only the keys and the values that were given: [Files that are published at once](../../files-at-once.md). Earlier releases would still miss one of the two, so `publish` also doubts a change whose serial has been overtaken.

## Tests

`TestOnlyKeysInForceCountBesideAChangeOfKeys`, `TestAChangeWhoseSerialHasBeenOvertakenIsDoubted`, and the model.

## Cost

A draft that waits past any other file is made again, or forced.
