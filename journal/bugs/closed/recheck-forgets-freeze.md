# A node forgets a freeze that it has measured

Fixed before any release. Found by a tester of [the margin](../../ages.md), which had caused it.

## How it showed

45% of the peers stated no clock, and the machine was frozen for 4.5 s. After 7 of 30 freezes, ages were too low again 10 to 24 s later, by 1.75 s. Polls had peers of 30.08 s.

## Cause

Each check replaced what the last had measured. One whose witnesses mostly state no clock finds nothing.

## Fix

What a check has found stays until the proofs from before it have ended. A leap of over 1.5 s voids them, as it used to.

## Test

`TestNoCheckTakesBackWhatAnotherHasFound`.
