# On a busy machine the daemon hung up on sound clients

Fixed. Found by the project's own tests, on a machine with six times as much work as cores.

## How it showed

A gRPC channel that asked for 100 large rounds at once, and read them all, was reset: `TestBusyChannelThatReadsGetsEveryLargeRound`. So was a newcomer's first call beside a crowd: `TestNoCrowdOfProcessesHurtsAnother`.

## Cause

Both causes were read from the code. A call that waited for a place displaced a reply that had taken 200 ms, even on its own connection, and so ended itself with the rest. And a new connection counted as stalled from when it was let in, even while its request lay in the socket and the daemon had not got to it.

## Fix

No call displaces its own connection. No connection is displaced while bytes of its first request are unread.

## Test

`TestCallDoesNotDisplaceItsOwnConnection`, `TestConnectionIsNotDisplacedBeforeItsRequestIsRead`.

## Cost

A channel whose own unread replies hold its share gets `resource_exhausted` for further calls, large ones after 10 s, where it was closed.
