# A far application got one query a call

Mended, at a cost to other applications. Found by a tester of the clients. It is in 0.7.1 too.

## How it showed

At 80 queries a second, an application that was 60 ms from its daemon gave 304 of 1,486 votes. So did a near one that spent as long on each batch. Both now give 1,520 of 1,520.

## Cause

A batch had as many queries as fit in 50 ms, by the time of the last one divided by its size. That charges a fixed cost to the queries. From 25 ms on, any lone query left the batch at one for good.

## Fix

The node takes the fixed cost from the times of a lone query and of a larger batch, and lets a batch take twice that, up to 350 ms. Only an application that falls behind is tried with a larger batch, and with one at a time.

## Tests

`TestACostForEachBatchShrinksNoBatch` draws 20 applications with up to 300 ms for each batch. `TestSlowWorkersThatKeepUpAreNotTriedWithLargerBatches`, `TestAStallLengthensNoBatchForGood`.

## Cost

In 0.8.0 it also cost [workers whose time varies](varied-work-gets-large-batches.md) some votes.

An application that is too slow gets one batch of two every 5 s. A call still brings at most eight, as the API promises, so one that is over 100 ms away needs several callers for 80 queries a second.

## What failed

Allowing twice the time of a lone query, without asking what a second adds, took an application of 50 ms a query to 19% of its votes, where its test wants 22. Growing every batch that ended in time took eight workers from 97% of their capacity to 67%.

A tester broke the version of 537e8901 twice. It gave over eight queries while all replies had been short: when long ones followed, the request was too large, and `AnswerQueries` of 0.7.1 ended. And it tried larger batches every 5 s whatever the load, which cost 32 slow workers that had kept up 5 to 10% of their votes.
