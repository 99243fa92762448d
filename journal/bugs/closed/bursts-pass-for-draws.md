# Under the floor, bursts of calls pass for draws

Fixed. A tester of losses found it on real daemons.

## How it showed

A client of 3,000 rounds every 45 s was served throughout from 17 or 18 peers a second, where a reach of 75% needs 48.

## Cause

A burst keeps `asked` high for longer than its claim to seats lasts. With no seats claimed, `reportPace` reports all wanted draws as made.

## Fix

[The gate now judges only its draws](../../gate-by-draws.md), which it makes whatever is asked. A burst pays for at most 15 s of a user's account, and for one second of its trial. The tester's client is now refused.

## Test

`TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy`.
