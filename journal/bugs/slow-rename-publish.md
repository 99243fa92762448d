# `publish` fails on a slow rename, and a restart publishes the file

Open. Found by a tester of the operator's tools.

## How it showed

Each rename of one daemon was delayed by 12 s. `publish` exited 2 with `deadline_exceeded`, and the old serial was in force. The daemon was restarted with SIGTERM, and 10 of 10 nodes then had the file. That showed in two runs of two. With the same delay on each fsync, `publish` said that nothing had changed, and no node got the file.

## Cause

`Keeper.confirm` gives up on writes and syncs, but waits for its renames. The first puts the new file in place after the caller has gone, and the process ends before the second takes it back. This is a third window beside those of [publish-slow-disk](publish-slow-disk.md), and needs no power cut. The manual says that nothing has changed after any error, but after a timeout the outcome is unknown.

## Test

`TestASlowRenameLeavesARefusedFileOnTheDisk` shows it.
