# Work that varies passed for a fixed cost

Fixed. Found by a tester of the fix for [far applications](batches-shrink-to-one.md), which caused it. It is in 0.8.0 only.

## How it showed

Queries came in bursts of 15, and took an exponential time each. Eight workers of 100 ms gave 94.5 to 95.6% of their votes on four nodes, and now give 97.4 to 98.8%. Four of 150 ms, who have too little room, gave 27.6 to 32.2%, and now give 31.1 to 36.1%. That is one run of each build.

## Cause

The node took an application's cost for each batch from the time of one lone query. One slow query and a quicker batch then looked like a round trip, and the batches grew to 350 ms.

## Fix

A fixed cost is in every batch, so it is at most the least of their times. The node goes by the quickest of the last 16 lone queries.

## Tests

`TestWorkThatVariesDoesNotPassForAFixedCost` draws 20 applications. Without the fix, 10 to 52% of the batches of each were too large. It allows 1%.

## Cost

An application that moves far away answers up to 16 queries singly before its batches grow.
