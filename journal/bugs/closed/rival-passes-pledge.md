# A key signs a rival change of keys

Fixed. Found by a tester of the publishers' tools.

## How it showed

A draft that its proposal's key had signed first got a second signature from Bob, and nodes ended with two lists.

## Cause

The key's record was consulted only while that signature was missing.

## Fix

It is consulted for every file that names a proposal.

## Tests

`TestAKeyRefusesARivalChangeInWhateverOrderThatWasSigned`.

## Cost

None.
