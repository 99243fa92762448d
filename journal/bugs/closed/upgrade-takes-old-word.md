# At the upgrade, an old `shrunk-at` drops the usual size and mutes warnings

Fixed; no release had it. Found by a tester of the fix of [restart-with-cure-refuses](restart-with-cure-refuses.md).

## How it showed

A node of b4fec10 had long had the file with the word. Its floor was higher than that of the local file with which it was upgraded, after a later step or `set-min-prefixes`. It served for 42 of 50 s on a side of 15 in 25, under a stale floor, while all its peers warned.

## Cause

Memory format 2 does not say which word a node has heard, so [a fallen floor was taken as a sign](upgrade-ignores-cure.md) that it had missed the cure. That guess was made even where the saved serial showed otherwise.

## Fix

The floor is a sign only where there is no serial. On daemons all eight nodes then kept their usual size, and refused.

## Test

Two more cases of `TestAnUpgradeTakesWordOfALossThatCameWhileTheNodeWasOff`.

## Cost

None was seen.
