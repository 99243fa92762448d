# Stalled readers of neighbours kept their places

Open over TCP, and fixed on the Unix socket. Found by a tester of the clients.

## How it showed

72 stopped readers of `StreamNeighbours` still locked a voter's stream out after two minutes.

## Cause

Such a reader counted as stalled only once its socket was full, and old reports queued there until then.

## Fix

The stream waits until its last report has been read, as the other streams do.

## Tests

`TestAReaderThatLeavesAReportUnreadHasStalled`.

## Cost

A report can be 50 ms later. Over HTTP/2 only flow control shows a stall, for every kind of stream.

## What is left

Over TCP the daemon does not see what a reader has left unread, so a tester's 64 stopped readers still kept their places after 100 s. No fix was tried. `TestUnreadReportsShowOverTCP` is expected to fail.
