# A reader that was a little behind lost rounds that were not yet due

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

A reader 0.6 s behind a stream that looks 2 s ahead lost 14 of 80 rounds.

## Cause

Its lag was taken to be the time since the socket was last empty, which for such a reader grows without end.

## Fix

`server/lag.go` notes each message's time and its part of the socket's memory, and so finds the oldest that is unread. A reader is behind only when that one is overdue. It loses none.

## Test

`TestReaderThatNeverEmptiesItsSocketLosesNothing`.

## Cost

Two more system calls for each write of a stream; not timed. If the reader reads during a write, its lag may be taken for one message more.

## What failed, or was not built

Writing until the socket is full needs no such code, but a stalled reader would then find dozens of old rounds.
