# Under the floor, a stream is called too slow for a late round

Fixed; no release had it. A tester of the gate found it by reading.

## Cause

The Go client replaces an overdue round by a call of `Sample`. That is another user, which a pressed node refuses. So the application got `cut_off` with a pace that it was keeping.

## Fix

It gets `ErrExpired` for that round, as for any other that can't be replaced.

## Test

`TestStreamIsNotCalledTooSlowForTheCallThatReplacesALateRound`.
