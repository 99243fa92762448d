# Rounds are dependent at the cap of draws

Open. Found by [the fault check](../fault-check.md#after-it-at-980aaf50).

## How it showed

At 320 draws a second, 20 polls shared 18 pairs over chance, and 60% said `tooSoon`.

## Cause

A view has at most 6,720 seats, and a user needs 21 rounds of its own. A flooded link carries fewer.

## Fix

Not tried. To refuse in place of saying `tooSoon` would end it, and would break the promise of whole rounds. Any cap has users beyond it.

## Tests

`TestRoundsAreDependentAtTheCapOfDraws`, expected to fail.

## Cost

None yet.
