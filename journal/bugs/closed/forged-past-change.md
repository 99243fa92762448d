# One stolen key can forge a past change of keys

Fixed for the changes that a later file names. Found by a second reader of [change-of-keys-forgotten](change-of-keys-forgotten.md).

## How it showed

A thief of one key made up an earlier list of only that key. A node kept it in place of the true change. Nobody obeyed it, but late nodes had to find another peer.

## Cause

Any list that the next change's signers satisfy could have been the one before it.

## Fix

Each file names the proposal of the last change before it, whose key has signed nothing else. A past change needs that signature, or those of most keys of the next file, since a timer's thief could write a false name.

## Tests

`TestOneStolenKeyCannotForgeAPastChange`.

## Cost

70 bytes in each file. [Files that name no change](change-behind-new-list-forgotten.md) keep the old rule.
