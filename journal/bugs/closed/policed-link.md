# A token bucket drops most of a round of long queries

Fixed in be3fdbd. Found by a check of the earlier work on overload.

## How it showed

Behind a token bucket of 10 Mbit/s with a burst of 8 KB, queries of 1,024 bytes got 39% of their votes.

## Cause

A round's 21 KB left at once. Spacing counted packets, not bytes, and began only when the sampler lost many.

## Fix

A voter always sends at most 6,000 bytes at once, and 1 MB a second, unless over 64 packets wait. All the votes come now.

## Tests

`TestATokenBucketCostsARoundOfLongQueriesNoVote`, which got 6 of 20 without the fix.

## Cost

The last query of such a round leaves about 18 ms late, after three more wake-ups. A round of short queries is not held.
