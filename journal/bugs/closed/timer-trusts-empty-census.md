# The timer lowers a right floor on a census of no draws

Fixed in 0761d39. Found by a tester who followed the manual as a newcomer.

## How it showed

Just after a restart the census suggested 8 from no draws, and the timer stepped down.

## Cause

Only the sentence of advice said that the count was not firm.

## Fix

Until the count is firm, the suggestion is the floor in force. The script rounds its 2% down, to at least one.

## Test

`TestTooFewDrawsSuggestNoChange` and `TestTheTimerStepsOnlyFromThePublishedFloorAndOnAFirmCount`.

## Cost

A census suggests no change in its first 20 s.

## Not taken

Leaving the suggestion out. `jq` sorts a missing value first, so scripts in use would still step down.
