# An old draft under a later serial brings a replaced key back

Fixed. It was what remained of [rival-undoes-key-change](rival-undoes-key-change.md).

## How it showed

Publishers replaced a key at serial 2. Enough of those on both lists then signed a file of serial 3 from an old draft, with the old list. If it was published at a node that had not seen the change, or with `--force`, every node took it and trusted the old key again.

## Cause

That file was just what the publishers would sign to put a key back on purpose.

## Fix

A file can now say which it is. `publishers-at` is the serial of the last change, and the runbook sets it. Other publishers need a higher one than the file in force has, which every node judges alike, from those two files.

Publishers who don't set it are covered too. A node that has seen a change demands the same of a file that has the replaced list or a dropped key. That binds only changes which this release has signed, and which it knows by their checksum line. So a newcomer still follows whatever earlier releases took. `publish` doubts every file that a node with more history could refuse.

## Tests

`TestAnOldDraftUnderALaterSerialUndoesNoChange`, `TestADraftOfAnEarlierChangeUndoesNoLaterOne`, `TestANodeThatTookAnOldDraftIsWonBack` and `TestTheRunbookReplacesAKeyForGood`.

Of 13 daemons, the nine of this release that had taken a change refused the draft. The late one and three of b4fec10 took it, and the next file reunited all.

## Cost

Going back to an earlier list needs `publishers-at`, and the refusal says so. A node that never saw the change [still takes the draft](unseen-change-old-draft.md), as do those of earlier releases. Earlier releases take a file with the new key from peers, but not as their local one.

## What did not work

Having every node refuse a key that it had seen replaced, with no way to say that it was meant (5fedefe). Nodes [split](dropped-key-cannot-return.md), and [an upgrade lost files](upgrade-drops-signed-files.md).

## Not taken

Demanding `publishers-at` for every change. The last release's steps for a stolen key would then fail. Nor can a returning key's own signature show intent, since its thief can add one.
