# A short freeze makes peers older than is stated

Fixed. Found by the recorder of 0.9.

## How it showed

After a freeze of 1 s that no step of the date followed, 641 of 36,020 peers passed the documented check at up to 31.0 s.

## Cause

Peers' clocks can't show so short a freeze, and the 30 s had no room for it.

## Fix

[A standing margin](../../ages.md) of 2.25 s in every age, which a slow link widens. That page has the cost: a tenth more draws for callers of samples.

## Test

`TestNoPeerIsOlderThanIsStated`. [A long freeze](../open/frozen-machine-serves-stale.md) stays open for its first seconds.
