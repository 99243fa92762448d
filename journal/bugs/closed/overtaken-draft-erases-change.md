# Trying an overtaken draft unsigned erases a change of keys

Fixed. Found by a tester of [tried-rotation-erases-change](tried-rotation-erases-change.md).

## How it showed

A node that was cut off tried a draft which another change of keys had overtaken. With its usual file back, it took the floor 500 from the replaced key.

## Cause

The earlier fix knew a draft only by its having the next rotation.

## Fix

While the local file is unsigned and has a proposal, the kept files that don't fit it are shelved, in their order. That replaces the earlier exception.

## Tests

`TestTryingAnOvertakenDraftUnsignedErasesNothing`, over 30 random histories. In the tester's script the replaced key is now refused.

## Cost

Such a file no longer erases a thief's files from the disk. The node does not go by them while it has that file.
