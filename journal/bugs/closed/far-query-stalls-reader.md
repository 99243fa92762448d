# A changing query cost a far reader most of its polls

Fixed. Found by a tester of the clients. It is in 0.7.1 too.

## How it showed

Over a round trip of 200 ms, a Go reader that worked for 150 ms on each result and changed its query got 56 of 160 results. It now gets 159.

## Cause

The reader's goroutine waited for each `SetQuery`. That made it look slow, so the client asked for one result at a time.

## Fix

The wait is there so that a poll which the reader has held up asks the new query. A far daemon is not held up by a reader that keeps up, so that reader no longer waits.

## Tests

`TestAFarReaderThatKeepsUpDoesNotWaitForItsQuery`.

## Cost

None measured. Through a proxy that allows no pipes the client does not know the distance, and still waits.
