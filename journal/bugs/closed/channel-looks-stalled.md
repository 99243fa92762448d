# One plain call made a gRPC channel's stream look stalled

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

A channel read a slow stream promptly and called `Status` once. At the limit it was closed, in place of an idle connection.

## Cause

All calls wrote one mark for their connection, and the last to end left it set.

## Fix

A connection counts its busy calls, and waits for its client only while it has none.

## Test

`TestChannelThatReadsDoesNotLookStalled`.

## Cost

A lock for each mark.
