# Work that varies passed for a fixed cost

Fixed. Found by a tester of the fix for [far applications](batches-shrink-to-one.md), which caused it. It is in 0.8.0 only.

## How it showed

Queries came in bursts of 15, and took an exponential time each. Eight workers of 100 ms gave 94.5 to 95.6% of their votes on four nodes, and now give 97.4 to 98.8%. Four of 150 ms, who have too little room, gave 27.6 to 32.2%, and now give 31.1 to 36.1%. That is one run of each build.

## Cause

The node took an application's cost for each batch from the time of one lone query. One slow query and a quicker batch then looked like a round trip, and the batches grew to 350 ms.

## Fix

The time of a lone query, and what each further one adds, are means of the last 32 samples, or of the last 5 s. And no batch counts as quicker than a lone query is on average, so one lucky query no longer brings a batch of eight.

## Tests

`TestWorkThatVariesDoesNotPassForAFixedCost` and `TestAFixedCostThatSomeBatchesSkipShrinksNoBatch` each draw 20 applications.

## Cost

An application that becomes quick answers some dozens of queries singly before its batches grow.

## What failed

At 80aa0dda the fixed cost was the least of 16 lone times. A second tester broke that with an application that skips one sync in ten: it gave 61% of its votes. The first test had looked only at the sizes of batches, and the means fail its limit of 1%. Its successors count the votes. These are the shares in time, in a model:

| | 0.8.0 | The least of 16 | Means |
|---|---|---|---|
| Eight workers of 100 ms | 78.6% | 85.7% | 98.9% |
| Four of 150 ms | 27.6% | 31.7% | 41.5% |
| A sync of 60 ms, skipped once in ten | 99.9% | 53.5% | 99.9% |

A third tester found that one stall of 2.5 s then held an application of 300 ms at lone queries for 8 s. A lone query now counts for at most 350 ms (`TestAStallShrinksNoBatchForLong`). A stall in one of the first larger batches can still keep them at two for some seconds.
