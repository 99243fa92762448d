# With over 40 draws a second, nodes of a crowded /24 are not sampled

Fixed. Found by a tester of the core.

## How it showed

At 50 draws a second, 6 or 7 of 30 nodes in one /24 were in no round of any node for 2 minutes.

## Cause

A tenure had a contest between each two of its samples, so none from 41 draws on. Only the hosts with places in a memory were then sampled.

## Fix

A node draws at most 40 a second. Values up to 80 are still accepted, and count as 40. One contest at any rate would not do: by reasoning, a usual client then takes a seat's only sample before the contest's winner sits.

At 27ea495 the tester's script still showed one node of the 30 unsampled for 125 s. That had [another cause](small-network-starves-crowd.md).

## Test

`TestCrowdIsSampledAtAnyRateOfDraws`.

## Cost

Rounds are independent for a client of up to 160 samples a second. A faster one is served, and meets its peers again sooner.
