# Waiting schedules keep their results, and take a daemon past 100 MiB

Fixed. Found by a tester of [the budgets](../../budgets.md).

## How it showed

Beside callers of large rounds and polls, 64 paced schedules of 250 peers had not yet asked for their next result, and 360 pipes were idle. With replies of 1,024 bytes the daemon reached 124 MiB.

## Cause

A schedule whose reader is away was ended only if it could hold over 256 votes, whatever their size. Records of 20 MiB and an outbox that held four times its packets did the rest.

The tester also suspected that an idle pipe keeps its last votes. `Poll` keeps no encoder, and a profile shows only the pipes' buffers and stacks.

## Fix

The limit is 96 KiB, by the longest reply that the schedule has had. With the other two mended, the case gives 78 MiB.

## Tests

`TestASlowStreamKeepsNoLargeResult`, `TestABurstOfQueriesTakesAboutItsSizeUntilItIsSent`.

## Cost

A usual schedule with replies of over 480 bytes is now replaced when its reader stalls for 1.7 s.
