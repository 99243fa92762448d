# The example chain gave a vote before it was on the disk

Fixed in c5fcb3f. Found by a tester of the chain and the adapter.

## How it showed

A validator's syncs took 2 s. It gave a signed vote for a new block, and its power was cut. After the restart its vote named no block at that height, so it was free to vote for a rival.

## Cause

Peers were answered from a bbolt read transaction. bbolt writes its meta page, releases its lock and only then syncs, so readers see a commit during its sync.

## Fix

The store keeps a copy of the chain from the last final block on, and replaces it only after the commit has returned. Reads take that copy, and go to bbolt only for lower heights, which no write changes. Opening a store also syncs its directory and the one above, so that a new store's name is as durable as its votes.

## Test

`TestACommitIsNotReadBeforeItsSyncHasReturned` commits behind the store's back, which is the state during a sync. `TestAStoreOfTheFirstReleaseOpensWhole` opens a file that b4fec10 wrote.

## Cost

A vote comes one sync later. The format is unchanged.

## What failed, or was not built

Answering under the ledger's lock is shorter, but every vote would then wait for a slow disk, even one about blocks that are long saved. It was not built.
