# With an AS map, the comparison calls a split a loss

Fixed in 0761d39. Found by a tester of the operator's tools.

## How it showed

Two groups at capped providers could not reach each other. Censuses that counted 15, 15 and 23 were called a loss.

## Cause

A census left capped ASes out of what it had drawn, and the counts were not compared.

## Fix

A census lists the AS of each capped prefix that answered, in `drawnAses`, and the comparison asks whether the other node has drawn any in that AS. A count that is surely over a tenth lower is a split too. The grouping names the cap, so nodes with different caps are not compared.

## Test

`TestCompareSeesInsideCappedASes`, among 160 and 12,000 prefixes that are all capped.

## Cost

One new field. A census with a map from the last release is refused. Two sides of equal size *inside* the same capped ASes looked alike. Shedding those ASes' dead did not end that, since in a partial split lists keep naming the other side. Censuses are now [compared by prefix there too](partial-split-called-loss.md): `TestAnEvenSplitShowsInsideCappedASesAndWhetherOrNotTheOtherSideIsRemembered`.
