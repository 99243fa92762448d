# An old draft under a later serial brings a replaced key back

Open. It is what is left of [rival-undoes-key-change](rival-undoes-key-change.md).

## How it shows

Publishers replace a key at serial 2. Enough of those who are on both lists then sign a file of serial 3 from an old draft, with the old list. If it is published at a node that has not seen the change, or with `--force`, every node takes it and trusts the old key again. Anywhere else `publish` refuses it, and says why.

## Cause

To a peer that file is just what the publishers in force would sign to put a key back on purpose.

## What did not work

Having every node refuse it (5fedefe). Nodes know different lengths of history, so [they split](dropped-key-cannot-return.md), and [an upgrade lost files](upgrade-drops-signed-files.md).

## What is left to try

A file could name the digest of the list that it replaces. Every node could then judge it alike, but earlier releases would ignore that.

## Test

`TestAnOldDraftUnderALaterSerialBringsNoKeyBack`.
