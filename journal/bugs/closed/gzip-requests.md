# Compressed requests held the daemon's thread

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

Beside requests of under 16 KiB that unpack to 16 MB, another client got 32 of 120 rounds.

## Cause

Connect keeps only the limit, but unpacks the rest to report its size.

## Fix

The reader fails once it has passed the limit. The other client gets 120 of 120.

## Test

`TestCompressedRequestIsUnpackedOnlyAsFarAsItMayGo`.

## Cost

The refusal does not give the size.

## What failed, or was not built

Removing gzip is less code, but would break gRPC clients that compress.
