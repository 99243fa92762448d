# A stolen timer's key makes a change of keys do nothing

Fixed. Found by a tester of the publishers' tools.

## How it showed

The thief repeated `timers` as `Timers`. `rotate` succeeded, and 12 of 12 nodes obeyed the old keys.

## Cause

Nodes read the last of the two, and the editor changed the first.

## Fix

One check refuses a repeated key from peers, publishers and local files. A stored file still opens, and editing it keeps the entry that nodes read. Each edit is read back and compared with what was asked. The check first stood in `admit`, which stored files also pass, and so dropped one.

## Tests

`TestAFileThatGivesAKeyTwiceOpensOnlyFromTheDiskAndIsEditedAsItIsRead`.

## Cost

Earlier releases still take such a file.
