# One process with many clients gets another's short polls refused

Open. Found by a tester of the polls. It is what the fix of [short-polls-lockout](short-polls-lockout.md) left.

## How it shows

On a network of 24 daemons, one process polled with a timeout of 1 ms from 64 or 250 goroutines, through 12 to 64 values of the Go client. Another made four polls a second with a timeout of 250 ms. Of each 32, 1 to 5 were refused with `too_many_polls`. None was if the first process had one client, or the second used the default timeout.

## Cause

Each client has a reserve, but all reserves together are those of eight (`poll/abandoned.go`). The daemon does not count them by process. No fix was tried.

## Test

`TestManyHastyClientsUseUpAnothersReserve`, as an expected failure.
