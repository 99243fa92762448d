# The simulator accepts a run that can't fit, and grows until it is killed

Fixed. Found by the first runs of 50,000 nodes under the real AS map.

## How it showed

`sim tessellate --nodes 50000 --seed 270111 --asmap …` was put at 61 GiB. With `--memory 92` it passed 103 GiB six seconds into the heal.

## Cause

Under a map, a split made each node shed its memory and keep the old hosts unpacked, and the quotas took as much again. The estimate counted no split at all. And `--memory` was only the collector's soft limit.

## Fix

A short split sheds nothing, and what is shed and the quotas are packed. The estimate follows each side of a cut. A run that passes its limit all the same ends with an error. That run [now finishes](../../simulator-memory.md#the-full-run), in 101 GiB of the 110 that it was given.

## Tests

`TestTheEstimateCountsASplit`, `TestARunThatOutgrowsItsMemoryEndsAndSaysSo`, `TestAPrefixOfOneASTakesAFewBytes` and `TestADiskThatIsSetAsideIsStillSavedWhole`.

## Cost

Runs with a large split are put up to twice as high, so `tessellate` at 100,000 nodes is refused on 128 GiB. Under the map the estimate takes 11 s at 50,000 nodes. The estimate is fitted to one release's tables, and goes stale as they change.
