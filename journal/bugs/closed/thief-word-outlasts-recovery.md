# A thief's word of a loss disables every later cure

Fixed. Found by a tester of the operator's tools, in the fix of [old-word-drops-usual-size](old-word-drops-usual-size.md).

## How it showed

Twenty daemons took a thief's file with serial 1000 and `shrunk-at = 1000`. All then got a local file of serial 2 with a new key, half by `reload` and half by a restart. Seven were killed, and the rest halted. `publish` confirmed a lower floor with `shrunk-at = 3`, and all 13 took it, but 70 s later they still refused. That showed in two runs of two. If the thief's file had no `shrunk-at`, all 13 served.

## Cause

`reach.Size` keeps the highest `shrunk-at` that it has heard, on the disk too. A new local file drops the thief's files, but not that number, so no later word counts as news.

## Fix

The number gives way when a local file undoes the file that told of it: at a reload, or at a start that drops such a kept file. If the kept files are lost, it stands. [`ignore-publishers` does not lose them](thiefs-word-outlasts-ignore.md).

## Tests

`TestAThiefsWordOfALossEndsWithNewKeys`, by a reload and by one or two restarts, and `TestAnHonestWordOfALossIsNeverTakenForAThiefs`.

## Cost

A volunteer who deletes the kept files as well, or whose node dies between saving those and its memory, keeps the thief's number. The next loss then needs `reset-reach` there, once.

## What did not work

Dropping the number after ten minutes of serving without a file that repeated it. A loss within those minutes had no cure. And a node that had lost honest files, and fetched them later than that, dropped its usual size.
