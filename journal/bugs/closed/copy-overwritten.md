# Doing as an error says overwrites the intact copy

Fixed. Found by a tester of the operator's tools, and as bad-sector-erases-copy by a tester of the callers' record.

## How it showed

`network` could not be read, and was moved away as the error advised. The node started from its local file, wrote over `network.copy`, and obeyed a replaced key.

## Cause

The copy was read only if the first file was damaged.

## Fix

It also stands in for a missing one.

## Tests

`TestTheCopyStandsInForAFileThatWasMovedAway`.

## Cost

None.
