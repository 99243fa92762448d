# A Ctrl-C of all validators emptied their saved rolls

Fixed. Found by a tester of the chain, in the fix of [leavers-halt](leavers-halt.md).

## How it showed

On real processes, 48 validators in 24 prefixes were stopped by Ctrl-C, and started again in an even split through the prefixes. 24 finalised one block, and 5 another.

## Cause

A farewell struck its validator off at once. The chain goes on during a leave, and so saved a roll with nobody on it.

## Fix

A leaver stays on the roll, and on the saved one, [for 6 to 8 minutes](restart-in-split.md) in which the rest are enough. So only a chain that has gone on without it forgets it.

## Test

`TestARestartMissesThoseWhoWereStillLeaving`.

## Cost

If over about a fifth leave from shared prefixes at once, [the chain halts](leavers-halt.md). Validators that have left and been forgotten come back as newcomers, whom the other side of a split does not miss.
