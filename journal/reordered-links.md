# One rule for thin links, whether or not they reorder

**None was found, and [the bug](bugs/open/reordered-thin-link-stays-full.md) stays open.** The one that was built is 50c98752, with its loads. [Two later designs](delay-steered-uplink.md) did end it, and lost elsewhere.

## Problem

A trial times a burst between two pings. If packets are reordered before the queue, the pings arrive together, and the link looks fast. Without the setting `uplink` such a voter gives none of its votes, and refuses rounds. 0.8.2's slow trials gave 53%, but [paused far links that had room](stated-uplink.md).

## What trials see there

One voter was asked 333 times a second behind 0.65 Mbit/s, which carries 81 kB/s.

| Link | Rates that were timed | Trials that found the queue drained |
|---|---|---|
| A queue of 1 s, with detours of up to 70 ms | 196 to 671 kB/s | 0 of 17 |
| A queue of 1.5 s, sorted by flow | 196 to 1,178 kB/s | 5 of 22 |

We had meant to count pauses in a row that drain the queue, since those are made anyway. But a full queue drops a third to nine tenths of the pings, so witnesses seldom agree. A delay that merely swings would score higher.

## Options

| Rule | Verdict |
|---|---|
| Go by the rate of delivery, as BBR does | To a node that only watches, a queue of its own and a delay that rises look the same. That is why AIMD gave 33% on a swinging link with room |
| Pause for longer, and see whether the delay falls | The slow trials |
| Leave 70 ms between the pings and the burst | The pings no longer meet the same queue, so a swing passes for a timing. And the queue has no room for the burst |
| Send the pings and the burst in batches of their own | It should mend sorting by flow, but not the detours of the bug. Not built |
| **Send no reply that can't come in time.** After 10 s of overdue pings, shed every query while the last volley was overdue | Built. It rests on a fact only if a query states its timeout, which the prototype took for the default |

| Votes in time, and rounds refused in 2 minutes | As it is | Shedding while overdue |
|---|---|---|
| Detours | 0%; 161 | 4 to 7%; none |
| Sorted by flow | 0%; 304 | 3 to 5%; none |
| In order | About 61% | 58 to 63% |
| 0.45 Mbit/s, where 28 votes a second fit | None | 0 to 2 a second |

It saves the samples. But the node learns of a full queue a second late, and of an empty one no sooner, and callers' repeats fill it again at once. To give votes it needs a rate. A rate that is guessed from that cycle is AIMD again, as a second mechanism beside the trials. For the samples alone it would take a flag in every query and one more guard, on links that `status` already tells to state their rate.

So the trials stay as they are.

Seed 8 of `test/uplink` failed for [another open bug](bugs/open/short-uplink-collapses.md), on 128 kbit/s after an outage. It passes that test now, but only as the seeds were rerolled: of seeds 2, 3 and 8 to 11, seed 3 fails it. Of their 72 runs behind a queue of 1 s, four refused for 57 to 85 s.
