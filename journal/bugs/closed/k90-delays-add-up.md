# A reader whose wall clock is behind its daemon's loses rounds after delays

Fixed. Found by a second reader.

## How it showed

With one round in six delayed by four intervals, the 106th was lost. With equal clocks none was.

## Cause

The rest of a late bunch was spaced out from its arrival, so the reader won back only one interval a bunch.

## Fix

It is held no longer than until its own time since the stream began. The test's first form, which delayed every bunch of two by four intervals, asked for more than any reader can get.

## Tests

`TestLongDelaysDoNotAddUpOverBunchesWhenTheWallClocksDiffer`.

## Cost

None.
