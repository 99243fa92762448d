# The clients wait for good on a connection that nothing closes

Fixed. Found by a tester of the clients, and one who tried other projects' reports.

## How it showed

- After a cut of 2 minutes had healed, the Go client's `Polls`, `Stream` and `TakeQueries` stayed silent for 94 to 100 s more, with no error in all that time.
- After the daemon's host had lost power and come back, TypeScript's `neighbours` never gave another event.
- After such a reboot, four of its calls of `poll` failed while the daemon served.

## Cause

The Go client read with no deadline. A stream of neighbours can be quiet for minutes, so TypeScript had no limit on it either. Each of its 16 kept pipes used up one of a call's four tries.

## Fix

[Every wait ends 10 s after its reply was due](../../silence.md), and a stream of neighbours has a heartbeat. A silence closes all kept connections, and in TypeScript so does a hang-up.

The table of faults found one more: when its daemon was killed, the Go client's `Neighbours` said `internal: protocol error`. It now says `unavailable`.

## Tests

`TestEveryCallEndsInEveryFaultAndWorksAfterIt` and typescript/test/faults.test.ts, which share one table. `TestASoundDaemonIsNotCalledSilent`.

## Cost

A Go application whose daemon is paused for over 10 s now gets an error, where its call used to go on afterwards. So does a stream of polls that waits that long for its process's share of places. With a daemon of 0.9.1, a stream of neighbours has no heartbeat, and no limit.
