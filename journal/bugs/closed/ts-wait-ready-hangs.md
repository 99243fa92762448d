# The TypeScript client's `waitReady` can't be aborted, and hides a forbidden socket

Fixed. Found by a tester of the clients, and one who tried other projects' reports.

## How it showed

- A signal whose reason was a `Refusal` froze the whole process, and one with an `Unreachable` was ignored.
- For a user outside the daemon's group, the call waited in silence for good.

## Cause

The loop told a cancellation from an obstacle by the error's class. `EACCES` was one more kind of `Unreachable`.

## Fix

The loop asks the signal first. `sample` and `poll` went by the class too, and so did not report a round that was given up with such a reason: they now ask the call. A round that is asked for again after a hang-up is reported as well.

A socket that the user may not open gives an `ApiError` with the code `permission_denied`, in every method.

## Tests

The two tests of `waitReady` in typescript/test/faults.test.ts.

## Cost

A program that waited for such a socket to be opened to it now ends.
