# A failed sync leaves a public key without its secret

Fixed. Found by a tester of the operator's tools.

## How it showed

After one error at the folder's sync, `network init` had deleted `timer.key` and kept `timer.pub`, and a repeat failed.

## Cause

Any error was taken to mean that the file was not made.

## Fix

The key is removed only if another `.pub` was in the way.

## Tests

`TestAKeyOutlastsAFailureToWriteItsPublicHalf`.

## Cost

None.
