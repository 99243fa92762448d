# Under the floor, a slow caller that retries fast has less margin

Open in part. Its short spells are fixed. A tester of [the new gate](../gate-by-draws.md) wrote the case, which is what is left of [an older bug](slow-client-unfair.md).

## How it showed

A caller takes one round a second, but retries a refusal after 250 ms. So it passed each trial, got a few rounds, and fell behind. At 24% lost, 2 of 30 real daemons gave such a caller over 15% of about a thousand samples.

## Cause

Until its first round it sends the very calls of a usual caller, which must be served. Once it has had a round, every refusal leaves it a window with fewer samples, and those are less fair. The node refused it all the same, for a trial that doubled each time.

## Fix

In a stay that begins under the floor, 18 samples a second do for 5 minutes. On real daemons all 30 then had about 5,900 samples, and none over 15%. These are 30 modelled nodes, for 12 minutes each:

| After a short stay | Samples in a window | Nodes that pass 15% in some window |
|---|---|---|
| The trial doubles, up to 50 s | 369 | 21 |
| The caller is barred for an hour (b4d50a31) | 132 | 16 |
| It is served on | 5,886 | 0 |

A caller that is slower still falls behind at once. Its next trials take 12 and 45 s, and then an hour, unless it pauses. So it gets a few rounds three times, and then none.

## What failed

At first every such stay lasted 5 minutes, at any pace. A second tester broke that twice, on real daemons: 6 of 80 callers that ask for 5 s in every 100 passed 15%, and 3 of 80 that take a round every 5 s. `TestCallerThatOnlyPassesTrialsSoonGetsNothingUntilItKeepsUp` has both kinds.

## What is left

That caller has a margin of 4.2 standard errors at 24% lost, for 6.7. By arithmetic it passes 15% in about one window of 3,000. So does a stream whose reader drops three rounds in four. A slower caller's few rounds can pass it too. Its bar also keeps out a usual caller under the same name, or without any, until both pause for 2 s.

No rule gives it the whole margin. Its samples are too few, and it can't be refused from the start, since it is then like a usual caller, or like a slow one that speeds up as the refusal tells it to. A bar after any stay empties its windows, whose last few samples pass 15% more often than not. A bar would also halt every voter whose polls wait for their timeout. Only a request that states its pace could tell the two apart.

## Test

`TestSlowCallerThatRetriesFastGetsNoShortSpells` and `TestCallerThatMissesMostRoundsFallsBehindAndThenGetsNoShortSpells`. `TestSlowCallerThatRetriesFastHasLessMarginUnderTheFloor` is expected to fail.
