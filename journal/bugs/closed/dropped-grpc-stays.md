# The daemon keeps gRPC connections that ended with a call open

Fixed. Found by the test of what callers leave behind.

## How it showed

1,200 such connections left 10 MB, for ten minutes.

## Cause

As an HTTP/2 connection ends, net/http stops its idle timer, and then closes its streams, which starts the timer again. The timer refers to the whole connection.

## Fix

The server has no `IdleTimeout`. Each connection has a timer of its own, which ends with it.

## Tests

`TestEveryWayToANodeKeepsItsContract`, `TestOnlyAConnectionThatStaysIdleIsClosed`.

## Cost

An idle HTTP/2 connection is closed without a `GOAWAY`.
