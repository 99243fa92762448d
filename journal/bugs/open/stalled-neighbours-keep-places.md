# Stalled readers of neighbours kept their places

Open for readers on another host or behind a tunnel, and fixed on the daemon's own host. Found by a tester of the clients.

## How it showed

72 stopped readers of `StreamNeighbours` still locked a voter's stream out after two minutes.

## Cause

Such a reader counted as stalled only once its socket was full, and old reports queued there until then.

## Fix

The stream waits until its last report has been read, as the other streams do.

That did nothing over TCP, where a second tester's 64 stopped readers kept their places after 100 s: a reader's kernel acknowledges what the reader has not taken. The daemon now asks its kernel what the reader's own socket holds. That serves every kind of stream.

## Tests

`TestAReaderThatLeavesAReportUnreadHasStalled`, `TestUnreadReportsShowOverTCP`.

## Cost

A report can be 50 ms later. Each message of an unpaced stream over TCP costs eight more system calls: a tester measured 1.9 s of CPU for 3,000 rounds, where 0.8.0 took 0.9. Over HTTP/2 only flow control shows a stall, for every kind of stream.

## What is left

Another host's kernel, or a tunnel, sends the same acknowledgements for a stopped reader as for a live one, until its buffer is full. Only the reader can tell them apart, as it does on a paced pipe. Padding the stream until the buffer fills would cost every sound reader megabytes. `TestUnreadReportsShowThroughATunnel` is expected to fail.
