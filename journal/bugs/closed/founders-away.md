# Joiners take the founders' absence for a launch

Fixed. Found by a tester of the connectors.

## How it showed

On real processes, with default settings and no liar: 22 founders with five final blocks were killed, and 100 validators started with empty disks and the floor of all 122. After 25 s they had finalised another block 1, in two runs of two.

## Cause

Joiners that outnumber the founders over fourfold meet the floor by themselves. Their votes, disks and network file are then those of a launch.

## Fix

Nothing that a validator knows tells the two apart, so it needs its operator's word, `-launch`. Without that, one with no block stays a joiner, and takes the founders' chain when they return.

The word is needed only where the case can arise, which [launch-without-word](launch-without-word.md) sets out. Smaller launches, such as the README's, work as before.

## Test

`TestACrowdWaitsForFoundersWhoAreAway` forks without the fix. `TestACrowdLaunchesAChainOnItsOperatorsWord` holds the other side. In one run of the case on real processes, the joiners made no block in 75 s, and all 122 had a new one on the founders' chain 34 s after those were back.

## Cost

A launch under a floor of 84 or more needs the flag on most validators. The log says so.

Joiners with the flag left on can still launch another chain. [joiners-few-founders](joiners-few-founders.md) has since narrowed the launch without it.

## What was not built

A flag for every launch, which would have stopped each one that follows the released manual. And a flag that only lets a validator propose: the others would have stopped being joiners, and would then ignore returning founders, who are too few for a majority.
