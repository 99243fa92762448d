# A voter times its uplink

A voter now measures how many bytes a second its link carries, and counts what it sends against that. The rule took 594 lines, where the last took 944. It ends three known bugs and most of a fourth. **It uses up to a tenth less of a thin link with a short queue,** and gives 1 to 5 points fewer votes behind most flooded shapers.

## Problem

The last rule [proved a link full](bugs/closed/false-proof-of-overflow.md) by a score, and then steered a rate of replies by delay, with cuts, ceilings and five speeds of growth. Pulses had a mechanism of their own. Once a proof stood, any delay cut the rate, whoever had caused it. So a false proof, or a true one that lingered, cost most of the votes.

A prototype that was told the link's rate, and kept a queue of its own reckoning, did well in nearly every case: 100% for 75% under pulses, 99% for 56% on a busy link, and 95 to 97% on thin ones. But any default for that setting loses votes that arrive today. So we kept its queue, and looked for a way to measure the rate.

## The rule

Two pings that leave together, with a burst between them, part by the time that the link takes over the burst. That came within about 7% of the rate, whatever the distance. A needless limit is then harmless, since it is what the link really carries. So there is no proof to keep, and delay never lowers the rate. [The manual](../docs/how-it-works.md#a-full-uplink) has the steps.

## Results

`go test ./test/uplink -seed N`: the old rule on seeds 1 to 20, and the new at e841349e on seeds 21 to 40, to which it was not tuned. Both ran with cheap signatures. In these runs of the new rule, the test of jumps lasted 20 minutes for 60, and that of long congestion tried every fifth length. Figures are the worst seed and the mean.

| | Old | New |
|---|---|---|
| Failed cases, of 2,840 and 3,220 | 16. Three were [a first poll's](gathering-by-demand.md#behind-a-policer) | 1, in which a known bug did not show |
| Small and large pulses from one address, % of the others' votes | 19, 66 | 100, 100 |
| A link that is 70% used, whose delay swings | 44, 67 | 97, 98 |
| From 10 s after long congestion, under a swing of 600 ms | 5, 62 | 99 or more |
| A short queue and a jumping delay | Sheds on every seed | On none |
| Recovery from an upload of a minute, s | 31, 16 | 9, 7 |
| Floods at a fast pace, on 2, 4 and 6 Mbit/s: worst | 92; 97; 97 | 100 each |
| One heavy caller on a thin link, % in time | 36, 38 | 54, 55 |
| % of what fits: 0.2 Mbit/s, a queue of 1 s | 64, 82 | 88, 89 |
| 0.25 Mbit/s, 300 ms | 94, 98 | **89, 90** |
| 0.3 Mbit/s, 100 ms | 93, 97 | **84, 87** |
| 0.65 Mbit/s, 100 ms to 4 s | 91, 96 | **88, 92** |
| 0.92 Mbit/s, 1 s | 89, 93 | 93, 94 |
| A link with 70% of what a voter needs | 82, 86 | 78, 85 |
| [Reordering before the queue](bugs/closed/reordering-hides-a-full-link.md) | 0 | **0** |
| A shaper that saves 100 ms, a queue of 1 s; means, the old of 8 seeds: thin; flooded; pulses | 97; 100; 98 | **94; 99; 96** |
| One that saves 1 s (the new on seeds 1 to 20) | 48; 28; 77 | 96; 98; 94 |
| `TestVotersOnNarrowLinks`, six runs: the thin link, which has room for 60% | 55 to 59 | 58 to 60 |
| The same: the upload, and the policer | 100 | 100 |

## The way there

Each step is against the one before, on 4 to 24 seeds.

| Step | Result |
|---|---|
| Halve the rate whenever a pause drains a queue, as CoDel would | 67% of a thin link. A step's own burst and the driver's spacing both look like a standing queue |
| Set the rate by timings alone, and add a queue that a trial finds to the node's own count. The burst bypasses the spacing | 92% |
| Guess the rate from the load when pings are lost before and behind the burst | Thousands of queries shed behind a policer or a short queue. Dropped: loss now only shortens the next burst |
| Use all of the timed rate, not 95% | 2 to 4 points more of most thin links, but 92% for 100% under a flood. Dropped |
| Double the pause after a trial that had no room for its burst | No refused round in 48 runs on a short link. Scanning three sizes of burst left one |
| Follow every two timings, up or down (c1287241) | Five failures in 20 seeds, but **18% on the real thin link** |
| Let a rise double with each trial | 81% behind a shaper, and 80% under a flood. Trials hurry when they disagree, so it overshot every 10 s |
| A second mode for links that seem shaped (e0453b1e) | 95% there, but swings put plain links into it: 33 of 40 runs were slow to get over long congestion |
| One mode: the limit only creeps up, and is lifted by a trial that goes beyond it | As in the table above |
| Shed the repeats of queries beyond their quotas while holding back | 55% for 38%, and 59% for 49% on the real link. Third tries had been answered too late to count |

**The wrong guess was that a timing is always right.** The tests' modem had no token bucket, and `tc tbf` has one, as real shapers do. It saves up during the pause and passes the burst at once. The tests now have such links, and they show that the old rule collapsed behind a large bucket.

We had hoped for 300 lines. What remains is the size of the burst, the shapers, and when to make a trial.


## A second reading

Another reader ran both designs among 300 puppets, with replies of 32 bytes, for 30 s on seed 1. The modem queues for 300 ms unless a row says otherwise.

**What broke.** A query without a cookie draws a Retry whether there is room or not. All of those were counted as queued, though the modem dropped most. So a limited voter refused honest queries for seconds after each pulse of them. Now such packets count only until they alone would queue for 250 ms. The first fix stopped counting them whenever the whole queue was 300 ms. That hid the sampler's packets too, and a link of 0.2 Mbit/s fell from 90% of what it can carry to 0 to 17%, on 12 seeds.

| Honest votes in time | Old design | This one | With the fix |
|---|---|---|---|
| 1 Mbit/s, one address: 900 queries each second, and 3,000 without cookies each 4 s | 99.8% | 59.0% | 99.7% |
| The same with a queue of 2 s | 23.8% | not run | 30.3% |
| 2 Mbit/s, a tenth of the peers ask 1,500 a second, and 10,000 without cookies each 4 s | 98.8% | 71.3% | 99.2% |
| 1 Mbit/s with a queue of 100 ms, that tenth, and 500 without cookies twice a second | 97.6% | not run | **81.6%** |
| 0.6 Mbit/s, asked 600 times a second by honest callers | 62.9% | not run | 59.5% |
| The same, while a tenth of the witnesses delay or drop one ping of a trial | 62.9% | not run | 58.5 to 62.1% |

Neither design limits Retries. 2,000 a second fill a link of 1 Mbit/s, and behind a queue of 1 s no vote comes in time.

**What held.** At 100 Mbit/s and 80, 400 or 1,700 queries a second, both designs give every vote, with 99% of them delayed by 30 ms at most. So they do under pulses, floods and lying witnesses. With stalls of up to 600 ms this design gives 96.6 to 98.8% of its votes on four seeds, and the old 97.6 to 99.0%.

After an outage of 4.5 s, a voter at 20 rounds a second delays its median vote by 66 ms, not 15, in both designs. The driver's minute of spacing is the likely cause.
