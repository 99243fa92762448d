# Damage to an entry's name makes the chain skip a block

Fixed. Found by a second reader of [crash-skips-execute](crash-skips-execute.md).

## How it showed

With one bit flipped in the name `executed`, the store opened, and counted as executed to its end.

## Cause

Stores of earlier releases lack that entry, so it was not missed.

## Fix

An entry with a name that no release has written is damage. The sum is unchanged.

## Tests

`TestAFlippedBitInWhatAVoteIsMadeOfGetsAnErrorWithItsCure`.

## Cost

A later release must put new entries into another bucket, or this one would call its store damaged.
