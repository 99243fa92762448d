# The Go client failed a call when a crowded daemon hung up on it

Fixed. Found by `TestNoCrowdOfProcessesHurtsAnother`, which [failed once in 30](tests-still-by-chance.md) at a load of 134.

## How it showed

A newcomer's stream ended before its first round. With all of the test's processes on one core, and the client, the daemon or both stopped for 0.7 s in about every 1.2, the test failed 13 times of 25. With no stops it passed 8 of 8. In 11 of the 13 a new call or stream was hung up on.

## Cause

A daemon whose connections are all taken hangs up on one that has kept it waiting for half a second. A stall between a pipe's upgrade and its request looks like that, and so does one during a large reply. The manual therefore tells clients to call again. The Go client did so only on a connection that it had kept.

## Fix

It makes a call up to four times, and a stream too until its first message has come (`client/transport.go`). A failed dial ends that at once. A tester of this fix found that a schedule's `SetQuery` was still made only once, so that a hang-up ended the schedule. It now follows the same rule.

With the same stops the test failed 4 times of 30. In three of those the newcomer was hung up on at each try. In one the open stream ended, probably since its reader had left a round unread for over a second. The daemon is meant to hang up on such clients when it is full.

## Tests

`TestCallIsMadeAgainAfterAHangUp` hangs up at four steps of three kinds of call. `TestStreamThatHasBegunEndsAtAHangUp` and `TestAHangUpOnANewQueryEndsNoSchedule`.

## Cost

A daemon that hangs up on every call gets each four times. A `Poll` whose reply is lost so uses another round.

## What was not built

The daemon still counts its own stall against a client whose reply it is writing, or whose first request waits in a pipe. Other clients must call again, as the manual says.
