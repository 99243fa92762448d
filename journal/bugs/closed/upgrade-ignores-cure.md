# A node that was off during a loss, and comes back upgraded, ignores the cure

Fixed; no release had it. Found by a tester of the operator's tools, in the fix of [old-word-drops-usual-size](old-word-drops-usual-size.md).

## How it showed

Nodes of b4fec10 were off during a loss and its cure, and started upgraded with the newest file. They kept the usual size 23 and refused while all others served, in two runs of two.

## Cause

A memory of format 2 counted as having heard of every loss.

## Fix

Format 2 has the floor under which it was saved. If the floor in force is lower, the file's word of a loss is news.

## Test

`TestAnUpgradeTakesWordOfALossThatCameWithALowerFloor`.

## Cost

A node that was off during an everyday step downward, after an earlier loss, also learns its size afresh at the upgrade. So did b4fec10.
