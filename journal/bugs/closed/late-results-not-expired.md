# Poll gives results long after their timeout

Fixed. Found by a tester of the callers.

## How it showed

Results came 9 s after their timeout, and not as `expired`.

## Cause

Not every road checked a poll's age.

## Fix

The node, the server and the client share one rule, in `internal/node/host/fresh`.

## Tests

The tester's script passes, and 60b86210 adds a test that fails without the fix.

## Cost

Not measured.
