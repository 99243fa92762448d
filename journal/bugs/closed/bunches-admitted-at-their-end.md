# A caller that is admitted at the end of a bunch falls behind at once

Fixed. A tester who checked the record of real daemons found it.

## How it showed

A caller took 32 rounds in 2.3 of every 8 seconds. At 23% lost, it was refused for up to 98 s after its node's pause.

## Cause

Its stay began with no credit, so its usual gap ended it, and made the next trial longer.

## Fix

A user may also be behind by the longest pause of the trial that it has passed.

## What failed

Admitting a user only at the start of a bunch kept some out for good, since that is when they are furthest behind.

## Test

`TestBunchesThatTakeTimeAreAdmittedOnceAndForAll`.
