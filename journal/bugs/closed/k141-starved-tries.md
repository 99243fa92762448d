# A starved node tries a handshake only three times

Fixed. [A second reader](../../bursts.md#a-second-reading) found it.

## How it showed

By arithmetic, such a node missed 0.7% of the honest peers at 10% loss each way, for 0.1%. The gate counts those as lost, so the bound held.

## Cause

It sat out its first repeat, since on a full host the answer is usually only late.

## Fix

That try now comes a second after the last, in the time for which the request stays open anyway. A node whose replies are mostly late still makes three, since its link may be full.

## Test

`TestANodeThatWaitsForACorePutsOffItsFirstRepeatAndWaitsNoLess`.

## Cost

A starved node sends one more packet to each dead host.
