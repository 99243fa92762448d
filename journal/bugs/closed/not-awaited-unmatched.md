# The Go client never gives ErrNotAwaited

Fixed. Found by a tester of the callers. A tester of the votes found it too.

## How it showed

Votes that a quorum made needless did not match `ErrNotAwaited`.

## Cause

That reason was not decoded.

## Fix

It is decoded.

## Tests

The tester's script passes, and 60b86210 adds a test that fails without the fix.

## Cost

None.
