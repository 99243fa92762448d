# With an AS map, ten /16s get 40%

Fixed in 32f5efc. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

Sixty capped providers shared each of ten /16s. One address from each gave attackers 40% of the samples, against 1.1% without the map.

## Cause

A /16 counted once for each capped AS in it, and an AS was capped for touching many /16s, however little of each it had.

## Fix

A range goes to one AS. The other large ASes in it share a few buckets with all such guests, so splitting any number of ranges gains 0.5% of the network at most, or one prefix.

## Test

`TestSplitRangesGainOnlyAQuarterOfACap`.

## Cost

The first fix never split a range, and [let clouds escape their cap](cloud-escapes-cap.md). What merging does to everyone else's share is [open](map-raises-other-shares.md).
