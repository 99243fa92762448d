# At a long interval, `WhenDue` yields a round after its node has begun to refuse

Open. Found by a tester of the clients, and again by one of [the stock's fix](../closed/stock-shortens-rounds.md).

## How it shows

At an interval of 5 s, 3 s ahead, 8 of 16 readers got a round over 750 ms after `Sample` had been refused, and up to 2.87 s after. The round was drawn while the node served, and its peers are valid.

## Cause

A refusal comes only in place of a round. Nothing is asked between a round's arrival and its time, so nothing withdraws it. An embedded node does the same.

## What would fix it

A stream would send a refusal unasked, while a round of it is not yet due. That is a second event for one number, which released clients would take for the reply to their next request. So a reader would have to ask for it. Nothing was built.

## Test

`TestWhenDueYieldsAHeldRoundAfterItsNodeHasBegunToRefuse` is expected to fail.
