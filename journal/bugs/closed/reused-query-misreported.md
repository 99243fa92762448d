# The Go client gives votes under a query that was never asked

Fixed. Found by a tester of the callers.

## How it showed

380 of 400 votes bore a query that they did not answer.

## Cause

Results kept the caller's slice, which the caller then reused.

## Fix

Results keep the daemon's query, and polls and schedules copy the caller's.

## Tests

The tester's script passes, and 60b86210 adds a test that fails without the fix.

## Cost

A schedule's query changes only by `NextQuery`.
