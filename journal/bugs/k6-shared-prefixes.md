# With an AS map, ten /16s get 40%

Fixed in 32f5efc. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

Sixty capped providers shared each of ten /16s. One address from each gave attackers 40% of the samples, against 1.1% without the map.

## Cause

A /16 counted once for each capped AS in it, and an AS was capped for touching many /16s, however little of each it had.

## Fix

A map only merges. A range goes whole to one AS. The same attackers then got 1.0%.

## Test

`TestAMapNeverSplitsARange`.

## Cost

Which AS that is [matters](cloud-escapes-cap.md). What merging does to everyone else's share is [open](map-raises-other-shares.md).
