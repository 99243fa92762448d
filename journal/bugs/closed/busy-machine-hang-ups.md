# On a busy machine the daemon hung up on sound clients

Fixed. Found by the project's own tests, on a machine with six times as much work as cores.

## How it showed

A gRPC channel that asked for 100 large rounds at once, and read them all, was reset: `TestBusyChannelThatReadsGetsEveryLargeRound`. So was a newcomer's first call beside a crowd: `TestNoCrowdOfProcessesHurtsAnother`.
Once, a large call also waited its 10 s in vain beside 62 greedy streams of its process: `TestNoClientHurtsAnother`.

## Cause

Both of those causes were read from the code. A call that waited for a place displaced a reply that had taken 200 ms, even on its own connection, and so ended itself with the rest. And a new connection counted as stalled from when it was let in, even while its request lay in the socket and the daemon had not got to it. Calls and streams with a look-ahead wait in two lines, whose heads raced for each place that came free.

## Fix

No call displaces its own connection. No connection is displaced while bytes of its first request are unread. A stream lets a call go first that has waited longer. In ten runs the newcomer beside those streams was served in 0.15 s at most, where it took up to 8.6 s.

## Test

`TestCallDoesNotDisplaceItsOwnConnection`, `TestConnectionIsNotDisplacedBeforeItsRequestIsRead`, `TestStreamsThatCameLaterLeaveACallItsTurn`.

## Cost

A channel whose own unread replies hold its share gets `resource_exhausted` for further calls, large ones after 10 s, where it was closed.
