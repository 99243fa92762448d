# Fewer liars than the rest end a returning validator's dispute

Open. Found by a tester of the connectors, in the fix of [returners-fork](returners-fork.md).

## How it showed

On real processes, as in [returners-chance-fork](returners-chance-fork.md), with all 22 of the rest up. 13 of the 110 called their pending blocks final, which is a tenth of the prefixes. In two runs of two, one or two honest validators finalised another block at a final height, about 30 s after the return. The same disks did not fork without the liars.

## Cause

`dispute.weigh` drops a dispute as soon as, in the last 20 polls, no more votes call the rival final than the node's own block. That comparison has no margin, and each validator makes it at every poll. One such poll makes it join for good.

## Test

`TestFewerLiarsThanTheRestEndAJoinersDispute` shows it.
