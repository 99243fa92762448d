# An application with 20 ms for each batch gets one query a call

Open for two related kinds of application, below. The case that was found is fixed. Found by a tester of the clients.

## How it showed

At 80 queries a second, three applications that spent 20 to 23 ms on each batch and 3 to 5 on each query gave 53 to 56% of their votes. All now give 100%.

## Cause

A batch grows while it takes under [twice the fixed cost](batches-shrink-to-one.md). That rule was skipped if twice the cost was under 50 ms, and a lone query of over 25 ms then left the batch at one.

## Fix

The rule holds for any fixed cost.

## Tests

`TestASmallCostForEachBatchShrinksNoBatch` draws 20 applications. `TestAFixedCostThatVariesWidelyShrinksNoBatch` is expected to fail.

## Cost

Of 22 applications in a model, none lost over 0.2 points.

## What is left

The figures are the model's, at 60 queries a second.

- One slow batch shrinks the next, so a fixed cost that is exponential with a mean of 60 ms gives 82%. 262ba4c1 counted no batch as slower than usual. That gave only 93%, and took 16 workers of 220 ms from 89.2% to 87.8%, so it was reverted.
- A batch stops growing at twice the fixed cost, where a longer one might just keep up. 30 ms for each batch and 8 for each query give 85%. Longer batches [have failed before](batches-shrink-to-one.md#what-failed), and were not tried again.
