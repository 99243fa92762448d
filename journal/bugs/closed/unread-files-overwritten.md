# A failed read makes a node obey a replaced key

Fixed. Found by a tester of faults that other projects have had.

## How it showed

After one EIO at a start, a node saved its local file over its intact chain. One flipped bit did the same.

## Cause

Every error was taken for "no file".

## Fix

A read is tried five times, and then the start fails, for `memory` too. The chain is also saved as `network.copy`, which stands in for a damaged one. The damaged file is kept as `network.damaged`.

## Tests

`TestAStartHasAllThatWasSavedOrFails` and `TestDamageToTheSavedFilesRevivesNoKey`.

## Cost

A file that stays unreadable needs a person. If both copies are damaged, the node starts from its local file.
