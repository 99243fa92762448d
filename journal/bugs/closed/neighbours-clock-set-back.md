# After a clock is set back, the Go client gives expired neighbours

Fixed. Found by a tester who tried the bugs of other projects.

## How it showed

With a busy reader and a paused daemon, 8 expired neighbours came with no refusal.

## Cause

A report's age was counted from when the application took it.

## Fix

A report is dated by the clock that is never set, as it is read, and passes the same `admit` as rounds and polls. One that is read after the wall clock went back may have lain in the socket for any time, so the client opens the stream again.

## Tests

`TestNeighboursThatExpireForABusyReaderAreRefusedThoughTheClockIsSetBack`, `TestNeighboursThatAreReadAfterTheClockWasSetBackAreAskedForAgain`.

## Cost

One new stream for each step back.
