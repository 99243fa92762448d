# The Go client's stock gives rounds with less time than is promised

Fixed. Found by a tester of the clients, and by one who checked a record against the promises.

## How it showed

| After | Rounds on time with too little left | The least, for 1.5 s |
|---|---|---|
| The loop was busy for a second | 19 of 10,845 | 1.01 s |
| The daemon stood still for 4.5 s | 42 of 1,720 | 0.76 s |

At an interval of 2.5 s, rounds also came up to 1.7 s after the node had begun to refuse, for 750 ms.

## Cause

- After missed intervals the oldest round took a later turn, and nothing checked its time in stock.
- A stall passed for a round trip, which could make the lead 3 s.
- A refusal comes only in place of a round, and each was asked for 2 s early.

## Fix

One limit bounds both the lead and the time in stock of a round whose turn has moved. It goes by no peer's age. It is over 2 s only if even the shortest round trip to the daemon is over 1.6 s. The lead is also cut so that some reply comes in the 750 ms before each turn.

The first fix counted a request at the turn itself, whose reply comes just too late. A second tester showed that at intervals of exactly 1 and 2 s, which the test had left out.

## Tests

`TestNoStallShortensARoundThatComesOnTime` and `TestAtAnyIntervalNoRoundComesLongAfterTheNodeHasBegunToRefuse`.

## Cost

A loop with a full stock that misses an interval now loses rounds, and the rest of the stock says `TooSoon`. It used to have a second's grace. At intervals of over 2 s the stock covers a stall of 750 ms, for 2 s.
