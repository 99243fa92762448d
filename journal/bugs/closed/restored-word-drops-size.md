# A word of a loss that one file left out, and the next restored, dropped the usual size

Fixed in fd97b401 by [a confirmed floor](../../confirmed-floor.md). No file erases a size any more, so no node has to tell whether a word is news. Found by a tester of the publishers' tools. What follows is from before the fix.

## How it showed

File 5 had `shrunk-at = 5`. File 6 left that line out, and was published with `--force`. File 7 put it back. Every daemon then forgot the usual size that it had seen since file 5, though nobody had told of a new loss. In a cut under a stale floor, such a node serves.

## Cause

A file that lowers `shrunk-at` takes the earlier word back, so that [a thief's very high one](thiefs-file-passed-on.md) does not silence all later ones. The same word was then news again.

## What is mended

The node remembers the highest word that was taken back, and that very word is no news (`reach/size.go`). Any other that is higher than the one in force still is. The tester's daemons then kept their size.

## What is left

That word is not saved, so a restart between the two files brings the bug back. The memory's format has room for one word. Saving the higher one there would let a thief's outlast its recovery: after a restart no honest cure would be news, and the node would halt at every later loss. A second word needs another format, which was not built. `publish` refuses a file that drops `shrunk-at` unless it is forced.

## Tests

`TestTheNextFileUndoesAllThatAnyFilesHaveDone` and `TestNeitherAThiefsFileNorALostOneErasesTheUsualSize`.
