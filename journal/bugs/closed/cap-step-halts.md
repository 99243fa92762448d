# With an AS map, the advised floor can halt a healthy network

Fixed in 0761d39. Found by a tester of the operator's tools.

## How it showed

The timer lowered the floor from 60 to 59. The cap fell from 2 to 1, the count from 73 to 37, and 0 of 74 nodes served.

## Cause

`publish` counted under the old cap.

## Fix

It weighs the remembered hosts under the cap that the new floor would bring, scales its count by that, and refuses the file.

## Test

`TestPublishCountsUnderTheCapThatItsFloorBrings`.

## Cost

The census still suggests the floor across the step, and the timer then fails each day until a person picks one. The refusal gives the count to pick it from.

## Not taken

A setting for the cap, which would be one more number to keep up to date, and one that the last release can't read.
