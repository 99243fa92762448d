# A node that woke from a long sleep could serve before it had read the network

Fixed. It came with quick starts, in 0.9.1. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), and not tried on daemons.

## How it showed

A modelled network doubles while a node sleeps for a day. Attackers already held their tenth of the larger one, the floor is stale, and no peer states a size.

| | Served with about 2,800 of 4,000 prefixes known | Attackers in the first view | In the next 10 s |
|---|---|---|---|
| Before | 16 of 60 nodes, after 3 s | 18.7% at those, and up to 23% | 17.5% |
| Now | None of 120 | 10.1% | 10.1% |

The test judged only the mean of five nodes, and so passed on 11 seeds of 13.

## Cause

After 2 minutes without service a first view waits for lists. That wait began at the last step at which the node had no hope of a proof, and ends after 30 s. A node that woke with hope had no such step, so its wait had ended long ago.

## Fix

A step of over 2 minutes begins the wait too. A second reader checked that.

## Test

`TestNetworkThatGrewDuringALongSplitIsLearntBeforeServing` now has 12 nodes, each of which must know 97% of the network when it serves. Three failed before the fix.
