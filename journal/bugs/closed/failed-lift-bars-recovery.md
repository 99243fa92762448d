# One failed try kept a recovered link limited for a minute

Fixed. Found by running the uplink's tests on other seeds (K96).

## How it showed

On seed 2, a voter gave 59% of its votes from 20 s after a congestion had ended, where `TestALinkWhoseDelayVariesGetsOverCongestion` wants 99%.

## Cause

A jump of the delay made the congested link seem to have room, 3 s before it really had. The trial beyond the limit then met a queue, and so [was not repeated for a minute](../open/pulses-fill-uplink.md).

## Fix

The first such failure bars the next try for only 4 s. One within a minute of a bar's end still brings the full minute.

## Test

`TestOnlyASecondFailedTryBarsLiftingALimitForLong`. The case above passes on seed 2.

## Cost

Behind a shaper there is one more such trial, whose burst can make a few votes late.

## Other seeds

Seeds 1 to 5 of the whole package showed no other failure of the older rule. [Slow trials](reordering-hides-a-full-link.md#cost) miss two tests' limits narrowly on some seeds. CI's seed is fixed, so none fails by chance.
