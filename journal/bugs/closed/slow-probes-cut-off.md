# The metrics port hung up on a burst of slow probes

Fixed; no release had it. Found by a tester of the polls, in the fix of [metrics-few-addresses](metrics-few-addresses.md).

## How it showed

50 addresses connected at once, and each sent its request 30 ms later. 54 of 150 such probes were hung up on. With b4fec10 none was.

## Cause

As soon as the 32 places were taken, a silent connection had to give way after 10 ms. That is needed only against a crowd that stays.

## Fix

The room counts how long connections have lately waited for a place, and hurries nobody until that is over its usual patience of 250 ms. The count falls as fast while none waits, so a crowd that pauses does not start afresh. All 150 probes are now answered.

## Test

`TestBurstsOfSlowProbesAreNotHurried`, on a simulated clock.

## Cost

A probe waits up to 250 ms longer when a crowd first arrives. Behind 1,000 stalled connections it still took 0.7 s.
