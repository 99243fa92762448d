# Under the floor, a slow caller that retries fast has less margin

Ended in 0.9.0, in which [a request states its pace](../../stated-pace.md) and no caller is judged. What follows is of 0.8, and its tests have gone with its rule. A tester of [the new gate](../../gate-by-draws.md) wrote the case, which is what is left of [an older bug](slow-client-unfair.md).

## How it showed

A caller takes one round a second, but retries a refusal after 250 ms. So it passed each trial, got a few rounds, and fell behind. At 24% lost, 2 of 30 real daemons gave such a caller over 15% of about a thousand samples.

## Cause

Until its first round it sends the very calls of a usual caller, which must be served. Once it has had a round, every refusal leaves it a window with fewer samples, and those are less fair. The node refused it all the same, for a trial that doubled each time.

## Fix

A user whose first sample comes under the floor may stay for 5 minutes on 18 samples a second, so its first window is full. On real daemons all 30 then had about 5,900 samples, and none over 15%.

A user that has been served before must keep the whole pace. After three stays in a row in which it slowed down, the node knows how fast it asks when refused, and how fast when served. The difference is added to the pace that it must show, and that it is told. So it is served within seconds once a usual caller joins its name, once it does as it is told, or once the loss is shallow enough for its true pace. A pause clears the difference, as does an hour.

Only a stay that has kept up for 4 s earns room to lag. Before, a retrier at two thirds of the pace was served nearly throughout.

That refused a reader that had been slow for 2 minutes for an hour after it had recovered. Now a user that has taken the usual pace for a minute, which no retrier does, is not taken for one in the next 5 minutes. A stay of over a minute also ends a row of slack ones. Before, slow spells that were hours apart added up. And [a busy host](busy-spell-bars-voter.md) is not held against its callers.

## Cost

A usual reader that slows down or hangs for good gets about six short spells, for two. These are 30 modelled nodes at 24% lost, whose readers slow to a round a second, for 11 minutes from then:

| Rule | Slow for 3 minutes: back in 60 s; pass 15% in some window | Slow throughout: pass 15% in some window; windows that do |
|---|---|---|
| 0.8.1 | 0; 19 | 19; 4.5% |
| Five minutes' trust, which is the product | 30; 0 | 19; 13% |
| Nobody is ever taken for a retrier | 30; 0 | 17; 9.3% |

The last is simplest, but its spells go on for as long as the loss, for every retrier.

A usual caller that falls behind within a minute of its admission waits 45 s, for 12.

## What failed

These are 30 modelled nodes, for 12 minutes each:

| After a short stay | Samples in a window | Nodes that pass 15% in some window |
|---|---|---|
| The trial doubles, up to 50 s | 369 | 21 |
| The caller is barred at once (b4d50a31) | 132 | 16 |
| Every stay lasts 5 minutes, at any pace (67e5d656) | 5,886 | 0 |

We first took the last. But it served slow callers for good, and a second tester broke it twice on real daemons: 6 of 80 callers that ask for 5 s in every 100 passed 15% in a full window, and 3 of 80 that take a round every 5 s. Now none of those has such a window.

Release 0.8.0 barred the name for an hour after three short stays. That kept out usual callers of the same name, told them a pace that would not do, and missed [slow readers of `WhenDue`](slow-whendue-never-barred.md).

With two stays (cec5f733), a second tester's readers that were slow for 90 s were refused for the rest of the loss. The third stay makes our own new tests wait up to 90 s longer before they demand that nothing is served.

## What is left

That first window has a margin of 4.2 standard errors at 24% lost, for 6.7. A caller's three short stays are so few samples that they can pass 15%. A retrier that turns into a usual caller with no pause stays refused for up to an hour, unless it pauses or asks as fast as it is told. So does the reader of a stream or a schedule that was slow over its rounds for over 5 minutes, or for about 2 if it had never kept the usual pace for a minute. A reader of `WhenDue` that hangs on each round gets one round in each of its spells. One that retries until it is served, takes the usual pace for over 4 s and then rests, gets such a burst after each trial of 45 s.

No rule ends all of that. Until its first round, a retrier sends the very calls of a usual caller, so whatever serves the one gives the other a round. From there the node can only stop, which leaves a short window, or go on at the caller's pace, which leaves less margin. To count what a window has been given decides nothing, since every caller's first window is short. And a rule that tries a refused caller again within a minute gives a retrier a short stay in every minute. Only a request that states its pace could tell them apart, and today's callers state none.

## Test

`TestRetriesNeverPassForAPace`, `TestRetrierKeepsOutNoUsualCallerOfItsName`, `TestRetrierIsServedAtThePaceThatItIsTold`, `TestSlowCallerThatRetriesFastGetsAWholeFirstWindowAndThenNothing`, `TestCallerThatOnlyPassesTrialsSoonGetsNothingUntilItKeepsUp` and `TestUsualCallerIsBackWithinAMinuteHoweverOftenItPauses`. For readers that recover, `TestUsualReaderThatWasSlowForUpToFiveMinutesIsBackWithinAMinute` and `TestSlowSpellsWithASettledStayBetweenThemDoNotAddUp`.

`TestSlowCallerThatRetriesFastHasLessMarginUnderTheFloor`, `TestReaderThatHangsGetsShortSpellsUnderTheFloor` and `TestReaderThatWasSlowForLongStaysRefusedOnceItHasRecovered` are expected to fail.
