# A reader that was catching up after a short stall lost rounds

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

With stalls of 1 s, in a stream that looks 2 s ahead, it lost 3 of 80 rounds.

## Cause

That of [lagging-reader](lagging-reader.md).

## Fix

The same. It loses none.

## Test

`TestReaderThatNeverEmptiesItsSocketLosesNothing`.

## Cost

See there.
