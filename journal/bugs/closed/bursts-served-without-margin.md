# Just over the floor, a caller's bursts got over 15%

Fixed for the loss in which it showed. [Lesser cases](../open/new-name-for-each-burst.md) are open. Found by a tester of [independent draws](../../independent-draws.md), on real daemons.

With 19% of 3,000 prefixes lost, a named caller took its 5 minutes' samples in one burst. 5 of 70 daemons gave it over 15%. Three bursts had a margin of 3.3.

**Cause.** Only a pressed node counted a caller's repeats, and it believed any first burst to be the start of a fast and even caller.

**Fix.** Repeats count wherever paces do. For its first 15 s a name is taken for no faster than it states.

**Cost.** In such a loss, a new caller that takes hundreds of samples a second and states no pace is refused for up to 15 s. A stream states its own.

**Tests.** `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss`, which now has cases at the floor and bursts under new names, and `TestFastCallerThatBeginsInALossAndStatesNoPaceIsServedOnceItHasAskedEvenly`.
