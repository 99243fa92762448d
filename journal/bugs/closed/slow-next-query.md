# After a slow NextQuery the reader is handed old votes

Fixed in d274ef7. Found by a tester of the polls.

## How it showed

When one call of `NextQuery` in ten took 6 s, the next result was 6.3 s old. The limit is 1.7 s.

## Cause

The schedule dropped stale polls, then called `NextQuery`, and then handed over a result without looking at the clock again.

## Fix

Staleness is checked at the hand-over itself, and a poll's age counts from when its query is ready. `Poll` has the same limit, and gives `ErrExpired` beyond it. The oldest result in that case is now 0.4 s old.

## Test

`TestASlowNextQueryLeadsToNoOldVotes`, for five patterns of delay. Four failed before.

## Cost

After a call of over half a second, no poll starts until the open ones have been read.

## What did not work

The check alone starved the reader if *every* call took 3 s: each poll went stale during the next call, and 201 polls gave no result. Hence the rule above.
