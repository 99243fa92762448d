# Rounds are dependent at the cap of draws

Open. Found by [the fault check](../../fault-check.md#after-it-at-980aaf50).

## How it showed

At 320 draws a second, 20 polls shared 18 pairs over chance, and 60% said `tooSoon`.

## Cause

A view has at most 6,720 seats, and a user needs 21 rounds of its own. A flooded link carries fewer.

## What was tried

[Refusing such rounds](k79-dependent-after-a-jump.md#what-was-tried) (4ea9b243) left this caller 19 of 120, against the promise of whole rounds, and cost usual users rounds too. Any cap has users beyond it.

## Tests

`TestRoundsAreDependentAtTheCapOfDraws`, expected to fail.

## Cost

None yet.
