# On a full core, peers are called silent that were not asked in time

Fixed for queries that wait for the processor. Found by the tester who records clients' calls.

## How it showed

With 160 daemons on one core, 10,928 of 276,639 `no_reply` votes had a query that left after the timeout, or not at all. There is no script, and that run was not repeated.

## Cause

A poll's timeout ran from its draw. Its queries leave in the loop's next step, which a full core can put off for longer than that.

## Fix

A peer has at least seven eighths of the timeout from the end of the step that sends its query. If the result is then over a second late, the caller gets `ErrExpired`, as after any stall.

Queries that the node holds back for a policer or a thin link still count as sent in that step. Waiting for those would leave such a link with no results at all. One that the kernel refuses counts as lost.

## Tests

`TestNoPeerIsCalledSilentThatWasNotAskedInTimeWhereverTheNodeStoodStill`.

## Cost

On a full core, a poll with a silent peer ends later by the wait of its queries.
