# Streams of clients that had exited kept their places

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

Clients sent a second request on 72 pipes with hourly streams, and exited. New streams were refused.

## Cause

The pipe's reader waited to hand over that request, and so never read the end of the input.

## Fix

While a request waits, the reader asks the kernel each second whether the client has left.

## Test

`TestPipeThatIsLeftOrIdleGivesUpItsPlaces`.

## Cost

None. Outside Linux such a stream still ends only at its next message.

## What failed, or was not built

Ending a pipe on any early request is simpler, but clients may send requests ahead.
