# Joiners take the founders' absence for a launch

Open. Found by a tester of the connectors.

## How it showed

On real processes, with default settings and no liar: 22 founders with five final blocks were killed, and 100 validators started with empty disks and the floor of all 122. After 25 s they had finalised another block 1, in two runs of two.

## Cause

Joiners that outnumber the founders over fourfold meet the floor by themselves. Their votes, disks and network file are then those of a launch.

## Fix

None can come from what a validator knows. Its operator knows more, and can start such a crowd with `-propose 0` until it has caught up, as the example's README says. That is not a fix.

A flag without which no validator makes block 1 would end this case. It was not built, since every launch that follows the released manual would then never begin. A chain that is copied from the example has no such launches, and should add it or a checkpoint.

## Test

`TestJoinersLaunchAnotherChainWhileTheFoundersAreAway` shows it.

## Cost

None.
