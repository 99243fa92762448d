# One `publish` on a hung disk stops a node from following signed files

Fixed in 5fedefe. Found by a tester of clocks and long runs.

## How it showed

After one `publish` on a disk whose fsyncs never returned, the node took no later file. `reload` and `set-min-prefixes` hung too, and 460 such calls shut its API. Nothing reported the disk, and a stop waited for ever.

## Cause

`Publish` held the lock of all settings across the save. Only saves that had returned were reported.

## Fix

No lock is held while the disk works. Each file has a slot that one write holds until it returns, and whoever waits for it can give up. A save of over 10 s shows in `diskError`. A stop waits as long, and leaves the directory locked while a write is under way, since that could land on another node's files.

## Test

`TestAHungDiskIsReportedAndHoldsUpNobody`, and the hung cases of `TestAChangeIsOnTheDiskIfAndOnlyIfItIsConfirmed`.

## Cost

A rename is not waited for in the background, so that an error is only returned once it is undone. If renames hang too, one call for each file hangs with them.
