# The census takes the order of its own draws for a loss

Fixed. Found by a tester who kept a record of faults.

## How it showed

After a pause of 7 s in a halt, a census went from 19 to 0 ± 0. Without one, 6 of 19,188 were far out by chance.

## Cause

The draws of one step are recorded answers first, so a long step ends in a row of misses. The search for a change of size cut there. It also tried thousands of places at four standard errors.

## Fix

It cuts only between steps, and at five standard errors.

## Tests

`TestTheOrderOfOneStepsDrawsIsNoChangeOfSize`.

## Cost

A small change of size shows a little later.

## What failed, and what is left

Chance can still do it, more seldom. A count after any cut is not firm for 20 s, and suggests no floor.
