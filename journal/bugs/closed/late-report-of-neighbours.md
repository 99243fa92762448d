# A report of neighbours can come after one has expired

Fixed. Found by a tester of the connectors.

## How it showed

In three runs of 84 daemons under faults, a neighbour expired 0.3 to 0.75 s before the next report, 26 times.

## Cause

A reader looks once in 750 ms, and the node refused only once a proof had expired. Nor was an expiry reported that a step of the date had brought forward.

## Fix

The node refuses when a neighbour has under 1.5 s left. A report follows any change in the first expiry.

## Test

`TestNoPeerIsOlderThanIsStated` wants a second left of each neighbour. The tester left no script.
