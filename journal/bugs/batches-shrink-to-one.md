# A far application got one query a call

Fixed. Found by a tester of the clients. It is in 0.7.1 too.

## How it showed

At 80 queries a second, an application that was 60 ms from its daemon gave 304 of 1,486 votes. So did a near one that spent as long on each batch. Both now give 1,520 of 1,520.

## Cause

A batch had as many queries as fit in 50 ms, by the time of the last one divided by its size. That charges a fixed cost to the queries. From 25 ms on, any lone query left the batch at one for good.

## Fix

The node takes the fixed cost from the times of a lone query and of a larger batch, and lets a batch take twice that, up to 350 ms. Such a batch may have over eight queries, unless a reply has had over 128 bytes: the answers of a released client must still fit one request.

## Tests

`TestACostForEachBatchCostsNoVotes` draws 20 applications with up to 200 ms for each batch. `TestBatchesOfLongRepliesFitARequest`, `TestAStallLengthensNoBatchForGood`.

## Cost

An application that is slow at each query gets one batch of two every 5 s, as a trial. One with long replies that is over 100 ms away still needs two callers for 80 queries a second.

## What failed

Allowing twice the time of a lone query, without asking what a second adds, took an application of 50 ms a query to 19% of its votes, where its test wants 22. Growing every batch that ended in time took eight workers from 97% of their capacity to 67%.
