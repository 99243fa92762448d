# The timer overwrites a publication

Fixed. Found by a tester of the publishers' tools.

## How it showed

With the timer a second behind at another node, 4 of 10 publications were gone from all 12 nodes, though both commands had succeeded.

## Cause

Both files had one serial and all settings, and the higher digest won.

## Fix

The timer's file sets only a step of the floor: [Files that are published at once](../../files-at-once.md).

## Tests

`TestNoPublicationIsTakenBackInAnyHistory`, `TestAnOutrankedFileLeavesANodeThatNobodyDraws`.

## Cost

Nodes of 0.7.1 still go by the newest file alone, until the next one.
