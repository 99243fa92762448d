# A change of keys from before a wholly new list can be forgotten

Fixed, for changes that 0.9.0 or a later release makes. Found while fixing [a wider case](change-of-keys-forgotten.md).

## How it shows

A node that starts from a recent file does not fetch a change that no key of the following list has signed, as when a single publisher has replaced her key twice. If every node loses its state, one that was off through both changes needs a new local file.

## Cause

A node lets its TOML parser read only what a key that it knows has signed. Without that rule any peer could feed the parser, which seemed the worse risk.

## Fix

Each file that the commands make [names the last change's proposal](forged-past-change.md), so the node knows a key that has signed it.

A file that was written by hand lost that name. So each change now also [states the list that it replaces](../../last-signature.md#rivals). Over half of that list signed the change that brought it, which is enough for the parser.

## Cost

Files that are signed already can't gain either statement. Taking any key that has signed both files would not do: a liar can add his own signature to the later one, and then needs no stolen key to forge the earlier. So a network that changed its keys before 0.9.0 ships a recent file once, and no node needs the changes before that.

## Tests

`TestAChainLearnsAChangeThatNoKeyOfTheNextListHasSigned` and `TestAChainLearnsAChangeThatNoLaterFileNames`.
