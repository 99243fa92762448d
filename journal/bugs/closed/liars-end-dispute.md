# Fewer liars than the rest ended a returning validator's dispute

Fixed. Found by a tester of the connectors, in the fix of [returners-fork](returners-fork.md).

## How it showed

On real processes, as in [returners-chance-fork](returners-chance-fork.md), with all 22 of the rest up. 13 of the 110 called their pending blocks final, which is a tenth of the prefixes. In two runs of two, one or two honest validators finalised another block at a final height, about 30 s after the return. The same disks did not fork without the liars.

## Cause

A joiner dropped a dispute as soon as, in the last 20 polls, no more votes called the rival final than its own block. That comparison had no margin, and each validator made it at every poll. One such poll made it join for good.

## Fix

The comparison is gone. Votes that call the joiner's own block final count only if they come from more prefixes than liars hold. [returners-chance-fork](returners-chance-fork.md) has the rule and its cost.

## Test

`TestFewerLiarsThanTheRestEndNoDispute` is the tester's. `TestACrowdThatComesBackGivesUpBlocksThatTheRestNeverSaw` and `TestAJoinerTakesARivalOnlyFromMorePrefixesThanLiarsHold` each have a case with 13 liars.
