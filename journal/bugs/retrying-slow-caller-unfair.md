# Under the floor, a slow caller that retries fast has less margin

Open in part. Its short spells are fixed. A tester of [the new gate](../gate-by-draws.md) wrote the case, which is what is left of [an older bug](slow-client-unfair.md).

## How it showed

A caller takes one round a second, but retries a refusal after 250 ms. So it passed each trial, got a few rounds, and fell behind. At 24% lost, 2 of 30 real daemons gave such a caller over 15% of about a thousand samples.

## Cause

Until its first round it sends the very calls of a usual caller, which must be served. Once it has had a round, every refusal leaves it a window with fewer samples, and those are less fair. The node refused it all the same, for a trial that doubled each time.

## Fix

A stay that begins under the floor lasts at least 5 minutes, and the doubling is gone. On real daemons all 30 then had about 5,900 samples, and none over 15%. These are 30 modelled nodes, for 12 minutes each:

| After a short stay | Samples in a window | Nodes that pass 15% in some window |
|---|---|---|
| The trial doubles, up to 50 s | 369 | 21 |
| The caller is barred for an hour (b4d50a31) | 132 | 16 |
| There are no short stays | 5,886 | 0 |

## What is left

That caller has a margin of 4.2 standard errors at 24% lost, for 6.7. By arithmetic it passes 15% in about one window of 3,000, and a slower one more often. So does a stream whose reader drops most rounds.

No rule gives it the whole margin. Its samples are too few, and it can't be refused from the start, since it is then like a usual caller. A bar after any stay empties its windows, whose last few samples pass 15% more often than not. A bar would also keep out a usual caller that was slow for a while, or that shares the nameless user with a slow one. Only a request that states its pace could tell the two apart.

## Test

`TestSlowCallerThatRetriesFastGetsNoShortSpells` and `TestCallerThatMissesMostRoundsFallsBehindAndThenGetsNoShortSpells`. `TestSlowCallerThatRetriesFastHasLessMarginUnderTheFloor` is expected to fail.
