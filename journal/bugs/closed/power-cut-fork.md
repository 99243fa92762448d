# Stalled disks and a power cut forked the example chain

Fixed in c5fcb3f. Found by a tester of the chain and the adapter.

## How it showed

The syncs of 23 validators took 8 s. They voted for the block of a 24th meanwhile, and it called the block final. Then the power failed for all. The 23 came back without the block, and finalised another at its height.

## Cause

That of [vote-before-disk](vote-before-disk.md), at a whole quorum.

## Fix

The same. In the tester's case the block is final only once the 23 have it on their disks, and all agree after the restart.

## Test

`TestACommitIsNotReadBeforeItsSyncHasReturned`, which covers the final height too.

## Cost

While most disks stall, the chain waits for them.
