# A thief's word of a loss disables every later cure

Open for ten minutes after a restart, and otherwise fixed. Found by a tester of the operator's tools, in the fix of [old-word-drops-usual-size](old-word-drops-usual-size.md).

## How it showed

Twenty daemons took a thief's file with serial 1000 and `shrunk-at = 1000`. All then got a local file of serial 2 with a new key, half by `reload` and half by a restart. Seven were killed, and the rest halted. `publish` confirmed a lower floor with `shrunk-at = 3`, and all 13 took it, but 70 s later they still refused. That showed in two runs of two. If the thief's file had no `shrunk-at`, all 13 served.

## Cause

`reach.Size` keeps the highest `shrunk-at` that it has heard, on the disk too. A new local file drops the thief's files, but not that number, so no later word counts as news.

## Fix

The number gives way at a reload of a file with a lower one. After a restart the node can't tell a thief's files, which were dropped, from honest ones, which were lost. So it gives way once the node has served for ten minutes without a file that repeats it.

## Still open

A loss within those ten minutes needs `reset-reach`. The tester's script restarts half of its nodes just before the loss, and so should still fail; it was not run again. The disk records which file was in force, and that could tell the two cases apart at once.

## Tests

`TestAThiefsWordOfALossEndsWithNewKeys` and `TestAThiefsWordDoesNotOutlastTheRecovery`. `TestAThiefsWordIsGoneAtOnceAfterARestart` shows what is left.
