# After `set-min-prefixes`, a restart drops the floor and the usual size together

Fixed in 32f5efc. Found by a tester of the operator's tools.

## How it showed

A node that had been given the right floor was restarted in a cut, and served from 10 of 23 prefixes.

## Cause

The fall back to the configured floor counted as a changed floor, which reset the usual size.

## Fix

No floor resets it: see [floor-step-drops-usual-size](floor-step-drops-usual-size.md).

## Test

`TestOnlyWordOfALossStartsTheUsualSizeAfresh` restarts after an override, and with higher and lower floors.

## Cost

As there.
