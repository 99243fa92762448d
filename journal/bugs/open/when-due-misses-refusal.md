# At a long interval, `WhenDue` yields a round after its node has begun to refuse the reader's pace

Open for that kind of refusal, and mended for a node that ceases to serve. Found by a tester of the clients, and again by one of [the stock's fix](../closed/stock-shortens-rounds.md).

## How it showed

At an interval of 5 s, 3 s ahead, 8 of 16 readers got a round over 750 ms after `Sample` had been refused, and up to 2.87 s after. The round was drawn while the node served, and its peers are valid.

## Cause

A refusal comes only in place of a round. Nothing was asked between a round's arrival and its time, so nothing withdrew it.

## What is mended

At an interval of over 750 ms, `WhenDue` calls its source's `WaitReady` 650 ms before each round is due. If the node does not serve from then until the round's time, a refusal takes the round's place. That costs one more call for each such round, and works with daemons of 0.9.2.

## What is left

- A node under its floor serves, and yet refuses slow callers. `WaitReady` knows no pace.
- A reader that allows partial rounds, or whose source has no `WaitReady`, is not asked for.
- A reader whose process stands still at the round's time gets the round, since on waking nothing waits for the call's result. A tester [stopped one for 0.25 s](../../finds/stall-skips-withdrawal.py), and it did so 4 times of 4. Holding the round until the call has returned should mend that, and has not been tried.

| Option | Why not |
|---|---|
| A refusal that the stream sends unasked | It is a second event for one number, which released clients would take for the reply to their next request |
| Ask by a round of one peer | It would count as rest for the application's own calls |
| Ask by a second stream | The reader's next stream could carry on from that one, and a scripted source would start again |
| A pace in `WaitReady` | It would do, and is a new field of the API |

## Tests

`TestWhenDueYieldsNoHeldRoundAfterItsNodeHasBegunToRefuse` and `TestAtAnyIntervalWhenDueYieldsNoRoundLongAfterTheNodeHasBegunToRefuse` fail without the call. `TestWhenDueYieldsAHeldRoundAfterItsNodeHasBegunToRefuseItsPace` is expected to fail.
