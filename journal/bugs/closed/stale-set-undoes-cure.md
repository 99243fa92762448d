# An edit at a node that missed a file undoes it

Fixed. Found by a tester of the publishers' tools.

## How it showed

A change of seeds, made in a cut, put 14 of 14 cured nodes back at the floor from before the loss, and none served.

## Cause

The file repeated the old floor, and nothing told a repeated value from one that was meant.

## Fix

A file says which settings it only repeats: [Files that are published at once](../../files-at-once.md).

## Tests

`TestSettingsThatWerePublishedApartAllComeIntoForce`, `TestOfTwoWhoSetOneThingAtOnceTheLoserIsTold`.

## Cost

Nodes of 0.7.1 still go by the newest file alone, until the next one.
