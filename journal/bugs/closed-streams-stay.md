# The daemon keeps the memory of streams that have ended

Fixed. Found by a tester of the callers.

## How it showed

After 400 clients had closed it held 696 MiB.

## Cause

An ended stream's context was kept.

## Fix

It is dropped.

## Tests

The tester's script passes, and 60b86210 adds a test that fails without the fix. Ten times that load was not tried.

## Cost

Not measured.
