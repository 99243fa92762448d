# Rounds are dependent after a jump in demand

Open. Found with [dealing by demand](../dealing-by-demand.md).

## How it showed

For 4 to 13 s seats come again early. Every such seat [is now counted](larger-round-cuts-rests.md) in `tooSoon`.

## Cause

A seat begins 5.5 s after its draw, so that no peer gains by answering quickly.

## Fix

Not tried. To refuse in place of saying `tooSoon` would end it, and would break the promise of whole rounds.

## Tests

`TestRoundsAreDependentAfterAJumpInDemand`, expected to fail.

## Cost

None yet.
