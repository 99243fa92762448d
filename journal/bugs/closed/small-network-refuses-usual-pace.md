# In a loss, a very small network refuses the usual pace

Fixed. A tester of [the new gate](../../gate-by-draws.md) found it on real daemons. No release had it.

## How it showed

21 daemons with a floor of 16 lost five. They said that they served, and refused new callers of four rounds a second as too slow.

## Cause

A round counted for no more samples than the node requires prefixes, so four were worth only 64.

## Fix

A round of up to 20 always counts in full. One that holds nearly the whole network leaves nothing to luck.

## Test

`TestUsualPaceWillDoInANetworkThatIsSmallerThanARound`.
