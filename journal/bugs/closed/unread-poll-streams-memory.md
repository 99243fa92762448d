# Unread streams of polls kept hundreds of results each

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

22 streams of polls every 10 ms, with a timeout of 3 s and no reader, took the daemon to 351 MiB.

## Cause

A schedule drops stale results when its reader comes back, and the server was waiting for the client.

## Fix

When a delivery has lasted until all that the schedule holds is stale, a timer ends the schedule, if it could hold over 256 votes. Another begins at the next interval after the reader is back, and the numbers carry on. With 30 streams the peak is 71 MiB.

## Test

`TestScheduleThatNobodyReadsIsFreedAndGoesOnLater`.

## Cost

A timer for each event. After such a stall the next poll starts up to an interval later.
