# `publish` fails on a slow disk, and the whole network takes the file

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

With 1.5 s for each fsync, `publish` timed out, and 12 of 12 nodes had the file 15 s later.

## Cause

The file was in force before the save, and the save was four fsyncs, since the memory went first.

## Fix

The files are saved alone, in the time of two fsyncs, and applied only if the caller still waits. The node gives up after 4 s, and [the command waits for its verdict](slow-rename-publish.md). The old contents are written beside the new ones, at the same time. If the last sync is late, or a peer's file has come between, one rename puts them back before the error is returned.

## Test

`TestAChangeIsOnTheDiskIfAndOnlyIfItIsConfirmed`: a slow disk, a hung write, a hung sync, a caller that gives up, and a file that is outrun. It reads the disk at once and again later.

## Cost

A disk that takes over 2 s for an fsync can't publish. Two windows remain. A power cut after the rename back, and before its sync has ended, may keep a refused file. And a caller whose own deadline passes while the reply is on its way sees an error for a file that is in force.

## Not taken

Undoing by an ordinary save. That needs two more fsyncs of a disk that has just proved slow, and a restart meanwhile would publish the refused file.

The undoing on the disk has since [been taken out](../../what-can-go.md#6-undoing-a-change-on-the-disk-gone).
