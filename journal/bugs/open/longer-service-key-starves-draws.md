# Peers that lengthen their service key pass for a full link

Open. Found by a tester of homes. No fix has been tried.

## How it shows

Among 1,000 prefixes, the peers set a longer service key, or go back to 0.8.2. For over a minute 22% of the rounds then said `tooSoon`. None was refused.

## Cause

A short Challenge has room only for the key that was kept, so the peer is silent until the long one follows. `Exchange.settle` calls each such answer late, and the view takes that for a full link and cuts its extra draws.

## What to try

The Answer shows that the short try could not have been answered, since its key is longer than the kept one, or it states no size. Such an answer to the first long try need not count as late.

## Test

`TestPeersWhoseServiceKeysGrowPassForAFullLink`.
