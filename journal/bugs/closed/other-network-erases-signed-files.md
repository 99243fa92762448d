# One start with another network's file erases the signed files

Fixed. Found by a tester of the operator's tools.

## How it showed

Back on its own network's first file, the node obeyed a replaced key.

## Cause

That of [the reload](reload-erases-signed-files.md).

## Fix

Other networks' files stay on the disk, ahead of the node's own, where every release skips them. A file of the same network with other publishers still drops them, since that is the cure for a theft.

## Tests

`TestAWrongLocalFileErasesNoChangeOfKeys`.

## Cost

The disk keeps 511 files at most, and the oldest of other networks go first.
