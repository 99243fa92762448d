# A reader of polls that was one result behind lost a fifth of them

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

Reading each result 0.4 s after its poll began, it lost 19 of 80.

## Cause

That of [lagging-reader](lagging-reader.md). The server also threw away the event in hand after any wait for the reader.

## Fix

Polls stop when a result has lain unread for a second, or the reader has taken nothing for half a second. No event is thrown away for that. The reader loses none.

## Test

`TestReaderThatNeverEmptiesItsSocketLosesNothing`, `TestReaderIsStuckOnlyWhileItTakesNothing`. `TestStreamThatNobodyReadsStopsPolling` allows 12 polls, as at b4fec10.
