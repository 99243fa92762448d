# A validator signs a damaged ID as final

Fixed. Found by a tester of the connectors.

## How it showed

One bit of a final block's ID was flipped in the `chain.db` of two stopped validators. One started, and named the wrong ID as final in its signed votes. The other, whose last final ID it was, exited as if the chain had forked. That was so in two runs of two, and not without the flip.

Other damage was not named either. A zeroed sector of the free list, or a flipped bit in the final height or in the name or length of the seed's entry, could end in a panic. A flipped bit of the seed gave a new key.

## Cause

`check` looked only at pending blocks, and the first commit was outside the recovery of `openSound`.

## Fix

`check` compares each ID with the parent that the next block names, and parses the last final block too. Each commit writes a hash of the key and the final height, with its own number, so a store that an earlier release has written since is not taken for damaged. The first commit is inside the recovery.

## Test

`TestAFlippedBitInWhatAVoteIsMadeOfGetsAnErrorWithItsCure` and `TestAStoreThatAnEarlierReleaseHasWrittenSinceIsNotDamaged`. The tester's 800 or so damaged copies of a store gave no panic.

## Cost

A start reads the first page of every block. Damage to the key or the final height goes unseen if it came before this release first opened the store.
