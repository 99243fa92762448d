# On a full core the lab called fresh samples stale

Fixed. Found by a run of `tessellate` with 300 nodes on one core, seed 810010.

## How it showed

The verdict was "verified BROKEN". A probe found 940 rounds stamped up to 15 s late, and none had expired when its client got it.

## Cause

A client noted when its round came, and then waited for the observer's one lock. Meanwhile the node's later handshakes were recorded, which moved that node's clock on. The recorder never lets a clock run back, so it judged the round's age at the later time.

## Fix

Each reply is stamped before the wait, and judged at that time. Handshakes are recorded only up to it. That also closes the opposite hole: a handshake that came after a round could vouch for a stale peer of it. Refusals, failures and polls take the same road.

## Test

`lab/testbed/observer_test.go` holds the lock while later handshakes arrive.

The same run now says "verified held", with the oldest handshake at 28.5 s. The core was as full: 98%, with waits of 21 s.
