# A change of keys from before a wholly new list can be forgotten

Open. Found while fixing [a wider case](change-of-keys-forgotten.md).

## How it shows

A node that starts from a recent file does not fetch a change that no key of the following list has signed, as when a single publisher has replaced her key twice. If every node loses its state, one that was off through both changes needs a new local file.

## Cause

A node lets its TOML parser read only what a key that it knows has signed. Without that rule any peer could feed the parser, which seemed the worse risk.

## Test

`TestAChainLearnsAChangeThatNoKeyOfTheNextListHasSigned`.
