# In a loss, one user's missed rounds stop the node

Fixed. A tester of losses found it on real daemons.

## How it showed

One user reported 80 missed rounds once a minute, and a steady one beside it got 55% of its own.

## Cause

`NoteMissed` takes them at full weight off the whole node's average, in which they have mostly faded. The second stop meets the ban of 5 minutes.

## Fix

[The gate now judges only its draws](../../gate-by-draws.md). Missed rounds come off the account of the user that missed them. The steady user got all its rounds.

## Test

`TestNoCallerCostsAUsualOneItsRoundsOrItsMargin`.
