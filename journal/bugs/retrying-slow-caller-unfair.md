# Under the floor, a slow caller that retries fast has less margin

Open in part. Its short spells are fixed. A tester of [the new gate](../gate-by-draws.md) wrote the case, which is what is left of [an older bug](slow-client-unfair.md).

## How it showed

A caller takes one round a second, but retries a refusal after 250 ms. So it passed each trial, got a few rounds, and fell behind. At 24% lost, 2 of 30 real daemons gave such a caller over 15% of about a thousand samples.

## Cause

Until its first round it sends the very calls of a usual caller, which must be served. Once it has had a round, every refusal leaves it a window with fewer samples, and those are less fair. The node refused it all the same, for a trial that doubled each time.

## Fix

A user whose first sample comes under the floor may stay for 5 minutes on 18 samples a second, so its first window is full. On real daemons all 30 then had about 5,900 samples, and none over 15%.

A user that has been served before must keep the whole pace. After a short stay its trial takes 12 s, and after the next 45. If it again takes hardly anything, it is barred for an hour, or until it pauses.

## What failed

These are 30 modelled nodes, for 12 minutes each:

| After a short stay | Samples in a window | Nodes that pass 15% in some window |
|---|---|---|
| The trial doubles, up to 50 s | 369 | 21 |
| The caller is barred at once (b4d50a31) | 132 | 16 |
| Every stay lasts 5 minutes, at any pace (67e5d656) | 5,886 | 0 |

We first took the last. But it served slow callers for good, and a second tester broke it twice on real daemons: 6 of 80 callers that ask for 5 s in every 100 passed 15% in a full window, and 3 of 80 that take a round every 5 s. Now none of those has such a window.

## What is left

That first window has a margin of 4.2 standard errors at 24% lost, for 6.7. A caller's three short stays, and the last samples before its bar, are so few that they can pass 15%. The bar also keeps out a usual caller of the same name, or of none, until both pause for 2 s.

No rule ends all of that. While it is refused, such a caller is like a usual one, or like a slow one that speeds up as the refusal tells it to. Only a request that states its pace could tell them apart.

## Test

`TestSlowCallerThatRetriesFastGetsAWholeFirstWindowAndThenNothing`, `TestCallerThatOnlyPassesTrialsSoonGetsNothingUntilItKeepsUp` and `TestUsualCallerIsBackWithinAMinuteHoweverOftenItPauses`. `TestSlowCallerThatRetriesFastHasLessMarginUnderTheFloor` is expected to fail.
