# A slow handler answers less than it could

Fixed in be3fdbd. Found by a check of the earlier work on overload.

## How it showed

A handler that could answer 62% of its queries answered 49%.

## Cause

The callers polled on one beat. Once the application was behind, whatever had waited 150 ms was dropped, so it stood idle for the rest of each 250 ms.

## Fix

An old query is dropped only while fresh ones come. The same handler answers 60%.

## Tests

`TestASlowApplicationIsNotLeftIdleBetweenBursts`, which got two thirds of the handler's capacity without the fix. `TestASlowApplicationStillAnswersAsManyAsItCan` gets 87% or more on seeds 1 to 40, where its worst case had 81%.

## Cost

The table that knows repeats has grown from 32 to 128 KiB.

## What failed on the way

Looking for a fresh query in the same lane only. Nine callers that ask beyond their quotas fill the first lane once in 4 s, and the application then answered stale queries while fresh ones waited: 51% of its capacity. Repeats of dropped queries cost another tenth, and are now shed too.
