# A Ctrl-C of all validators emptied their saved rolls

Fixed. Found by a tester of the chain, in the fix of [leavers-halt](leavers-halt.md).

## How it showed

On real processes, 48 validators in 24 prefixes were stopped by Ctrl-C, and started again in an even split through the prefixes. 24 finalised one block, and 5 another.

## Cause

A farewell struck its validator off at once. The chain goes on during a leave, and so saved a roll with nobody on it.

## Fix

A farewell only excuses a host. The saved roll has it as an ordinary one until 30 s after its last vote, so only a chain that has gone on without it forgets it.

## Test

`TestARestartMissesThoseWhoWereStillLeaving`.

## Cost

If over 28% leave from shared prefixes, and the rest restart within about a minute, those miss them as if they had crashed. Validators that have left and been forgotten come back as newcomers, whom the other side of a split does not miss.
