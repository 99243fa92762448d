# At a long interval, `WhenDue` yields a round after its node has begun to refuse the reader's pace

Open for that kind of refusal, and mended for a node that ceases to serve. Found by a tester of the clients, and again by one of [the stock's fix](../closed/stock-shortens-rounds.md).

## How it showed

At an interval of 5 s, 3 s ahead, 8 of 16 readers got a round over 750 ms after `Sample` had been refused, and up to 2.87 s after. The round was drawn while the node served, and its peers are valid.

## Cause

A refusal comes only in place of a round. Nothing was asked between a round's arrival and its time, so nothing withdrew it.

## What is mended

At an interval of over 750 ms, `WhenDue` calls its source's `WaitReady` 650 ms before each round is due. If the node does not serve from then until the round's time, a refusal takes the round's place. That costs one more call for each such round, and works with daemons of 0.9.2.

A tester then [stopped a reader for 0.25 or 0.9 s](../../finds/stall-skips-withdrawal.py) around a round's time, and it got the round 4 times of 4. On waking, nothing waited for the call's result. Holding the round for that mended only the shorter stop, since the longer had skipped the time to ask. So the call now always has 250 ms, which a round can be late if its daemon is.

## What is left

- A node under its floor serves, and yet refuses slow callers. `WaitReady` knows no pace.
- A reader that allows partial rounds, or whose source has no `WaitReady`, is not asked for.
- A reader that stands still from just after it has sent the call until the call's end may not hear the answer.

| Option | Why not |
|---|---|
| A refusal that the stream sends unasked | It is a second event for one number, which released clients would take for the reply to their next request |
| Ask by a round of one peer | It would count as rest for the application's own calls |
| Ask by a second stream | The reader's next stream could carry on from that one, and a scripted source would start again |
| A pace in `WaitReady` | It would do, and is a new field of the API |

## Tests

`TestWhenDueYieldsNoHeldRoundAfterItsNodeHasBegunToRefuse` and `TestAtAnyIntervalWhenDueYieldsNoRoundLongAfterTheNodeHasBegunToRefuse` fail without the call. `TestWhenDueHoldsARoundUntilItHasHeardWhetherItsNodeServes` and `TestWhenDueAsksForARoundEvenIfItsTimeToAskHasPassed` guard against the stops. `TestWhenDueYieldsAHeldRoundAfterItsNodeHasBegunToRefuseItsPace` is expected to fail.
