# The chain tells a signer to remove an intact store

Fixed. Found by a tester of faults outside the program.

## How it showed

While reads gave EIO, a validator said that its store was damaged and should be removed. That would destroy its key.

## Cause

bbolt drops the error of its first read, and reports an invalid database. A mapped page that can't be read faults as a missing one does.

## Fix

The store reads the meta pages itself first, and calls a file damaged only after reading it through. Even then it advises moving the file aside, which destroys nothing.

## Tests

`TestAFileThatCannotBeReadIsNotCalledDamaged`. The tester's script now gets "the store may be intact".

## Cost

A damaged store is read once more before the error.
