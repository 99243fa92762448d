# A paced stream whose reader hangs keeps its place for ever

Fixed; no release had it. Found by a tester of the polls, in the fix of [slow-reader-repeats](slow-reader-repeats.md).

## How it showed

One stopped process held 64 loops of `Polls`, beside 8 live streams. All of 10 new streams were refused, in two runs of two. With the client of b4fec10 none was.

## Cause

A stream counted as stalled only if its socket was unread. A paced one sends nothing more until its reader asks.

## Fix

A reader that has not asked 5 s after its interval has stalled too.

## Test

`TestAPacedReaderThatHangsCanBeDisplaced`.

## Cost

A reader that is busy for so long can lose its stream, if all places are taken.
