# After a first start on a full disk, the example chain never started again

Fixed in c5fcb3f. Found by a tester of the chain and the adapter.

## How it showed

With 4, 8 or 12 KiB free the first start failed, rightly. Once there was room, every start failed with `file size too small`, or crashed with SIGBUS.

## Cause

bbolt made `chain.db` in place. Its first write of four pages was cut short, and the file stayed.

## Fix

A new store is made under another name, and linked to `chain.db` once it is whole. A link can't replace the store of a process that has started at the same moment, as a rename could. A file of under four pages, which an earlier release may have left, gets an error that says to restore or remove it. It is not removed unasked, since it may be a damaged store whose key has a backup.

## Test

`TestAFirstStartOnAFullDiskLeavesNothingBehind`, with room for none to four pages, and `TestAFileThatIsCutShortGetsAnErrorWithItsCure`.

## Cost

A new store needs a file system with hard links. A kill in the moment of its making can leave a draft of some 32 KiB behind.
