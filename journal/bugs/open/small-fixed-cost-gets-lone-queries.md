# An application with 20 ms for each batch gets one query a call

Open for a fixed cost that varies widely, and for short timeouts. The case that was found is fixed, and so are applications that can only just keep up. Found by a tester of the clients.

## How it showed

At 80 queries a second, three applications that spent 20 to 23 ms on each batch and 3 to 5 on each query gave 53 to 56% of their votes. All now give 100%.

## Cause

A batch grows while it takes under [twice the fixed cost](../closed/batches-shrink-to-one.md). That rule was skipped if twice the cost was under 50 ms, and a lone query of over 25 ms then left the batch at one.

## Fix

The rule holds for any fixed cost.

An application that could only just keep up had two more faults. Its batches stopped at twice the fixed cost. And if it was never idle, they shrank to two but not to one, so that the fixed cost was never timed. A batch may now take four times that cost, up to 100 ms, and an application whose queries are shed gets a lone one if none has been timed for 30 s.

On daemons, 30 ms for each batch and 7 for each query gave 86.0% of the votes, and now give 99.6%. With 25 and 8 it was 78.9%, and is 99.7%.

## Tests

`TestASmallCostForEachBatchShrinksNoBatch` draws 20 applications. `TestAnApplicationThatCanJustKeepUpGetsTheBatchesForIt` has ten, which gave 73 to 88%. `TestAFixedCostThatVariesWidelyShrinksNoBatch` and `TestLongerBatchesCostNoVotesAtAShortTimeout` are expected to fail.

## Cost

At the default timeout, none of 22 applications in a model lost over 0.2 points. With the longer batches, none of 21 lost over 0.5.

Short timeouts pay for the longer batches. A tester of that change ran applications that are behind, or nearly, on daemons: 80 queries a second, with a round trip of 40 ms. The first got batches of two, which take 150 ms, where it had lone queries of 90.

| ms for a batch + for a query | Workers | Votes within 250 ms: before, now | Within the default timeout: before, now |
|---|---|---|---|
| 30 + 60 | 8 | 75.7%, 62.2% | 100%, 100% |
| 25 + 12 | 1 | 32.9%, 21.4% | 56.1%, 76.3% |
| 30 + 16 | 1 | 20.7%, 10.8% | 34.3%, 53.4% |
| 30 + 60 | 4 | 13.7%, 12.6% | 55.1%, 60.2% |

In the model, with 60 queries a second in bursts of 15, the first falls from 99% to 59%. The longer batches stay, for what they gain at the default.

## What is left

The figures are the model's, at 60 queries a second.

- One slow batch shrinks the next, so a fixed cost that is exponential with a mean of 60 ms gives 90%, and gave 82% before the longer batches. 262ba4c1 counted no batch as slower than usual. That gave only 93%, and took 16 workers of 220 ms from 89.2% to 87.8%, so it was reverted.
- 690f56bd allowed four times the fixed cost up to 350 ms, for an application that is behind. That gave the same one 99%, but took one that is too slow, with 30 ms and 16 for each query, from 47% to 16% in bursts. It was reverted. So an application whose fixed cost is over 50 ms still gets batches of twice that.
