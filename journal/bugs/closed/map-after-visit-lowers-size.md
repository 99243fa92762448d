# A map that comes just after a crowd lowers the usual size

Fixed; no release had it. Found by a tester of the signed files.

## How it showed

Sixteen tenants of one cloud joined 16 homes, and 20 s later four nodes got a map. Their usual size fell from 15 to 8, and under a stale floor they served in a cut to 9 of 16, in two runs of two.

## Cause

The size was converted by the ratio of all remembered hosts. The map merged only the visitors, who had never been in it. [cap-round-trip](cap-round-trip.md) has the same cause.

## Fix

A coarser unit takes the size no lower than what is live now would count for. The disk has that count too.

## Test

`TestACrowdThatHasJustComeDoesNotMoveTheUsualSizeAtANewMap`, by a call and by a restart.

## Cost

If the visitors are outside the capped clouds, the size stays too high, at most what it was. The node then refuses when they leave, until `reset-reach`.
