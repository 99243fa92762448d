# The audit called a new query a replaced one

Fixed. Found by the trial `ways` [on one starved core](../../judged-again.md).

## How it showed

`a schedule's query changes` failed for 3 of 5,020 polls, at two nodes.

## Cause

At both, a poll with a new query was recorded before the `SetQuery` that set it had returned. The judge took that query for the one with which the schedule had opened, and so blamed the next poll that asked it.

## Fix

Only a query that no call sets is the opening one.

## Test

`TestAQueryMayBeAskedBeforeItsCallReturnsButNotAfterTheNextHas`. The same record now passes.

## Cost

None.
