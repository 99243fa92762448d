# A short stall of three large streams made an idle daemon hang up

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

One process read three streams of 400 peers, 3 s ahead, and stalled for 1.5 s. One stream was closed.

## Cause

A process had two places for large replies, whatever their size, and its third stream displaced one after 200 ms.

## Fix

Places are counted in peers. A stream that looks ahead waits for a stalled one of its own process for as long as that looks ahead. All three give 24 of 24 rounds.

## Test

`TestLargeStreamsOutlastAStallShorterThanAhead`.

## Cost

None. A plain call for a large reply still displaces a stalled stream of its process after 200 ms, if their 2,000 places are taken.

## What failed, or was not built

With that patience toward every call, unread streams kept a plain call of the same process waiting beyond its 10 s, and `TestNoClientHurtsAnother` failed. So the two kinds wait apart.
