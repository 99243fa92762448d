# A slow gossip host drops the same own blocks on every stream

Fixed. Found by a tester of the clients. It came with the fix of [gossip-burst-lost](gossip-burst-lost.md), and was never released.

## How it showed

A host's uplink carried five copies of each block that it published, but not eight. 22 of 400 reached nobody, where 0.8.1 lost up to 5. Now all reach everyone.

## Cause

All its queues grew together, and so skipped the same blocks. Gossipsub's full queues each dropped others, and one copy is enough.

## Fix

A long queue skips the host's own message only if another stream has begun to send it, or after 40 s if over 32 such wait. With 90 s, a slow peer no longer caught up within a minute of a burst, as `TestASlowPeerMissesNoChangeOfTopicsAndThenGetsBurstsWholeAgain` demands.

## Test

`TestAnOverloadedHostGetsEachOfItsBlocksToSomeNeighbour`.

## Cost

Under such a load a block may go to one neighbour only, and is lost if that passes nothing on. A host whose link can't carry even one copy still skips some, as does one whose burst of over 32 takes its link more than 40 s.

## What failed

At first the 40 s held for any number of them. A tester of that had a host on 1 Mbit/s publish 12 blocks of 200 KB while another sent two small messages a second. That chatter kept each queue long, and 8 of the 12 reached nobody, for none on 0.8.1. `TestASmallBurstOfOwnBlocksGetsOutAmidChatter` has the case.

## Since

The backlog that caused this [has been deleted](../../gossip-fetches.md), and with it this fix and its tests. A full queue drops a host's own blocks like any others, as in plain gossipsub.
