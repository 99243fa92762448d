# A floor that is far too high for a while lowers the usual size

Fixed; no release had it. Found by a tester of the operator's tools. It is what remained of [cap-drift](cap-drift.md).

## How it showed

Four daemons with an AS map and a stale floor of 8 were given the floor 400 for 30 s, and then 8 again. Their usual size went from 14 to 23 to 8, and all four then served in a cut to 9 of 14 prefixes, in two runs of two.

## Cause

The cap follows the floor, and the size is converted by what the remembered hosts weigh in each unit. The memory holds four hosts for each prefix as capped, so the way up counted only some of a large holder's ranges. It then learned the rest, and the way down divided by all of them.

## Fix

The way down goes no lower than what is live would count for, as in [map-after-visit-lowers-size](map-after-visit-lowers-size.md). Starts and reloads share one function, `reach.Convert`.

## Test

`TestAFloorThatWasFarTooHighForAWhileLeavesTheUsualSize`, with each change by a call or a restart. It gave 5 for 13.

## Cost

None was seen. The way up still counts too few where the cap grows severalfold, until the node has learned better. The floor that raised the cap covers that time.

## What did not work

Taking the live count as it is. It has the buckets that hosts happen to fill, and a weight those that they fill on average, so the test once gave 12 for 13.

Keeping what the hosts weighed at the way up, and converting from that ("Keep the usual size through a cap that goes up and back, and hear of a loss at an upgrade"). It [counted visitors](new-map-counts-visit.md).
