# After a broken connection, rounds repeat seats and don't say so

Fixed. Found by a tester of the clients.

## How it showed

A tunnel hung up every 25 s. Of 635 rounds of the Go client, 93 had at least 4 seats of the 19 before them, with `TooSoon` zero.

## Cause

The client reports its unused rounds as it leaves, on the connection that has just failed. The next stream carried on from that one, and those rounds counted as rest. Polls and the TypeScript client lost fewer in the same way.

## Fix

A paced reader now always ends with a report, even of none. Without one, the daemon counts as missed all that the reader may have held. That is the last event, or those of 3.25 s and two more if it looks ahead or asks ahead. It does so before another stream can carry on.

The client could have told its next stream. But that stream may carry on from another one, and clients of one's own would have kept the fault.

## Test

`TestNoRoundThatABrokenConnectionLosesCountsAsRest`.

## Cost

After a break, some seconds of rounds say `TooSoon`, as after any miss. A reader of 0.9.1 that leaves with nothing to report pays that too.
