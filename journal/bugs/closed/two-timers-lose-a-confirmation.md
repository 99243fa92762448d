# In a move, the timers of the two sides cancel each other

Fixed. Found by a tester of the operator's tools.

## How it showed

Two timers ran at the same hour, each confirmed the floor of its own side, and both exited with 0. On 4 of 4 days one confirmation was in force nowhere. Now it is 0 of 4.

## Cause

Both floors had one origin for [the timer's steps](../../files-at-once.md).

## Fix

The floor of nodes that have not moved has its own. A file spells it only where it differs from the other, so files outside a move are as before, and those of 0.8.0 mean what they did.

## Tests

`TestTimersOnBothSidesOfAMoveBothCount` tries each order of rank and arrival, a restart, the next file, and a person's floor as the rival.

## Cost

In such a race nodes of 0.8.0 take only the moved side's step, until the next file. Meanwhile whichever kind is fewer warns that most peers have another file.
