# After a crash, a final block is never executed

Fixed. Found by a tester of the connectors.

## How it showed

Five of six kills during a store's commit left a height that `execute` never got.

## Cause

The ledger saved a final block and then told the application, in two places. Nothing recorded how far the application had come.

## Fix

The application states its height, and one loop brings it up to the final one from the disk: at a start, at each final block and at the base. The example keeps that height in its store. An earlier store has none, and counts as executed to its end.

## Tests

Every simulation now fails if an application misses a height, and `power-cuts` ends writes that have reached the disk. The record of real validators checks for gaps too. The tester's script finds none after six kills.

## Cost

One more commit for each block. A line in a log can't be written atomically with that commit, so the example can repeat its last block after a kill.

## A second reading

A tester flipped one bit of the new height, and a validator silently skipped blocks 10 to 30. After a spell under 0.7.1 it executed 13 blocks twice. The entry now has a hash, and the final height at which it was written. A store whose final height has moved without it counts as executed to its end. `TestAFlippedBitInWhatAVoteIsMadeOfGetsAnErrorWithItsCure` and `TestAStoreThatAnEarlierReleaseHasWrittenSinceIsNotDamaged` hold both.

We first put the height into the store's sum. Earlier releases keep that sum too, so their stores no longer opened, and they took ours for damaged. The test of old stores and the tester's rollback both caught it.
