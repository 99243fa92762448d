# One process with many clients got another's short polls refused

Fixed; no release had it. [Even shares](../../even-shares.md) have since replaced the reserves, and the tests are in `test/overload/shares_test.go`. Found by a tester of the polls. It is what the fix of [short-polls-lockout](short-polls-lockout.md) left.

## How it showed

On a network of 24 daemons, one process polled with a timeout of 1 ms from 64 or 250 goroutines, through 12 to 64 values of the Go client. Another made four polls a second with a timeout of 250 ms. Of each 32, 1 to 5 were refused with `too_many_polls`. None was if the first process had one client, or the second used the default timeout.

## Cause

Each client had a reserve, but all reserves together were those of eight, and went to whoever asked first.

## Fix

The bound goes by what each client has done (`poll/abandoned.go`). One whose last poll had half of its replies is patient, and pays only for the queries that it gives up, from an allowance that no other kind can touch. Hasty clients must leave half of the common allowance to new ones. Beside 12, 32, 64 or 250 hasty clients, none of 32 polls was now refused.

A program that made a new client for each hasty poll still used up the newcomers' half. So each of a daemon's calling processes has a reserve too, under the same rule and a bound of its own. A poll draws on it when its client's fails. Beside such a program, a daemon refused 12 of 32 polls of a process that got no replies, and now none.

Counting by process alone was not built. Over TCP a whole host is one process, and a program's sound client would share the fate of its hasty one.

## Tests

Those in `reserves_used_up_test.go` fail without the fix. `TestPatientClientsThatTurnHastyAreBoundedToo`, `TestEverNewProcessesAreBoundedToo` and `TestPollsReachTheNodeWithTheReserveOfTheirProcess`.

## Cost

Up to 3,200 more queries a second can be given up by patient clients. Each hasty process can give up 400 more, and all of them 3,200.
