# A lower cap halts the network, on its date or with the next file

Fixed. Found by a tester of the operator's tools.

## How it showed

24 nodes at 12 providers lowered their cap from 2 to 1.1. None served afterwards, with the floor 10 and the usual size 23. It took a last file before the date that had accepted a loss, or else a network without publishers.

## Cause

A new cap keeps the unit's tag. Only a rise of `shrunk-at` to the serial set the sizes aside. That was no rise if the two were equal, and a hand-written file after the date lacked it.

## Fix

A node keeps the cap that its settings state beside its sizes, and forgets those when it falls. The commands also skip a serial in that case, for nodes of 0.9.1.

The tag could have held the cap. But peers compare it before they believe a stated size, so nodes of two releases would have ignored each other's. The cap is saved as a size of no prefixes, which 0.9.1 skips, so the memory keeps its format.

## Tests

`TestOnlyALowerStatedCapVoidsTheSizes`, `TestTheCapIsSavedWithTheSizes` and `TestTheDateOfALowerCapRaisesShrunkAtAfterAnAcceptedLossToo`.

## Cost

An operator who lowers `as-cap` at one node makes it forget its sizes.
