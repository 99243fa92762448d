# Two seconds of a wrong clock void a confirmation for good

Fixed. Found by a tester who tried other projects' bugs.

## How it showed

After one start with its clock two days ahead, a node went by its usual size, and refused while its peers served.

## Cause

The time off, by the wall clock, was added to the time for which the confirmation had been held, and that sum was saved.

## Fix

A `reach.Moment` keeps the time run and the date apart, and no later run rewrites the date. The age is the greater of the two, and is worked out anew at each use.

## Tests

`TestShortRunsUnderWrongClocksChangeNoLaterRequirement` restarts under random errors of up to 500 days, and `TestNoDowntimeLowersTheUsualSize` does so on a real disk. The tester's script passes. `TestNoDowntimeMakesAConfirmationFreshAgain` shows that a clock which is always behind still prolongs nothing.

## Cost

The memory has format 7, since format 6 has only one date for all. 0.7.1 keeps its key beside it, and joins afresh.

## What failed, and what is left

A node whose clock is behind from before it takes a confirmation until it stops dates it too early. With a right clock it then takes that one as lapsed, until the next. It can't tell that from a clock that is always behind and a long time off, where it must do so.

A size that is saved under a clock that is ahead has too late a date. If the node is then off while the publishers accept a loss, and their confirmation has lapsed when it returns, it refuses until the next. Its disk is that of a node with a right clock which saw that size after the confirmation and is now in a cut, so it must.
