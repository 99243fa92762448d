# Damage to the chain's store takes back a vote, or crashes the validator

Fixed. Found by a second reader of [the finality rule](../../finality.md).

## How it showed

With one bit flipped in bbolt's newer meta page, the store opened one commit back without an error. By reading, damage to an open store crashed the validator, and one with a hung disk stayed in the samples.

## Cause

bbolt can't tell a damaged meta page from a torn write. Only a start caught its panics. And each commit summed whatever the file then held, so a key that was damaged meanwhile got a valid sum.

## Fix

Each save makes a second, empty commit, so both meta pages have it. Each transaction turns a panic into an error, after which the store saves nothing. Each commit first checks the last one's sum. A validator stays off standby by a lease of 10 s, which its polls renew.

## Tests

`TestNoFlippedBitInAMetaPageTakesBackASavedVote`, `TestDamageToAnOpenStoreFailsTheNextSave` and `TestAValidatorStaysOffStandbyOnlyByALease`. No hung disk was tried on a real validator.

## Cost

Twice the syncs for each vote and final block. That was not timed.

## A second reading

A tester zeroed the head of five running stores of 2 GiB, and four validators hung for good. bbolt had panicked with a mutex held, and other calls were already waiting for it. The store now ends a context at any damage, and the validator exits on that without waiting for its jobs. None of five hangs. `TestDamageThatOnlyAReadMeetsIsMadeKnown` holds the store's part.
