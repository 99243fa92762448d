# A restart undoes `reset-reach` once the node has served for a minute

Fixed; no release had it. Found by a tester of the fix of k5-stale-floor.

## How it showed

Of 26 daemons under a floor of 9, 12 left, and the rest halted. After `reset-reach` two served. They restarted 70 s later, and still refused after 100 s, for their peers' warnings. Nodes of 0fcc0b2 and b4fec10 served, as did one that restarted 10 s after the reset.

## Cause

`Size.see` cleared the reset once there was a usual size, and every restarted node without a reset heeds warnings.

## Fix

The reset is kept until the warnings have ended too, which is once under a fifth of the draws have warned for 30 minutes.

A first form took the third at which a newcomer waits. A second tester had 38% of the peers warn: chance soon put that under a third, and 4 of 9 nodes refused after a restart. A second form took a fifth, at any moment. A third tester stopped the five that warn for 30 s, and 8 of 9 refused. An absence of over 30 minutes would still do that.

## Tests

`TestAResetOutlastsRestartsWhilePeersWarn`, `TestAResetOutlastsWarningsThatAreNearAThird` and `TestAResetIsKeptWhileThoseWhoWarnAreAway`. That the word ends is now left to reach's `TestAResetIsKeptAsSuchUntilThereIsAUsualSize`; the first of those had wanted it within 2 minutes.

## Cost

Such a node heeds no warning of a second cut, if it restarts within 30 minutes of the first's. It has its usual size then.
