# Over TCP, polls go on for a reader that has stopped

Fixed. Found by a tester of the clients.

## How it showed

While a reader stood still for 15 s the daemon made all 60 polls, and the reader then got 51 old results.

## Cause

The daemon can see unread messages only in a Unix socket.

## Fix

The Go client hangs up when an event goes stale before it is taken. The daemon now makes 7 polls, and no old result is given.

## Test

`TestPollsStopWhileTheReaderIsAway`.

## Cost

Other clients over TCP must do the same for themselves.
