# A stated uplink rate, and no slow trials

## The problem

The [meter](timed-uplink.md) guesses a fact that the operator knows: how fast the link is. It had 1,238 lines and 39 bug files, and each mend bred another. The slow trials timed links that reorder packets, and [paused the votes of far and lossy links with room](bugs/closed/lossy-far-link-pauses-votes.md). Five more open bugs came from not knowing the rate in time, or exactly.

## The options

A design review tried three ways to do without the meter, on one seed. The figures are the votes in time, in percent. A † means that the node also refused samples.

| Queries a second, link | The meter | Nothing | AIMD | Only a setting, unset | Only a setting, set |
|---|---|---|---|---|---|
| 80, 1 Mbit/s, steady flood | 100 | 0† | 100 | 100 | 100 |
| The same, pulsed flood | 100 | 64 | 100 | 100 | 100 |
| 333, 20 Mbit/s, swinging delay | 100 | 100 | 33 | 100 | 100 |
| 333, 0.65 Mbit/s | 61 | 0† | 59 | 0 | 59 |
| 80, 0.2 Mbit/s | 61 | 0† | 0† | 0† | 60 |

A setting alone would have saved 670 lines, but every thin link would then collapse by default. So the meter stays, without its slow trials (99f09c79), and the setting `uplink` can take its place (e6b20ab1).

## Both designs

One node among 300 modelled peers, in virtual time, with replies of 200 bytes. Votes were counted for a minute, from 35 s after the load began. Each figure is the range of seeds 1 to 3. The queue is 1 s unless stated. The last three columns include [the meter's other mends](uplink-on-any-seed.md).

| Queries a second, link | 0.8.2, with slow trials | Now, unset | Now, stated | Stated a fifth too high |
|---|---|---|---|---|
| 80, 0.2 Mbit/s | 56-61 | 59-62 | 64-67 | **0** |
| 80, 1 Mbit/s, steady flood | 100 | 100 | 100 | **0** |
| The same, pulsed flood | 100 | 100 | 100 | 100 |
| 80, 20 Mbit/s, far, 30% lost, timeout of 3 s | 88-90 | 91-92 | 91 | 91 |
| 333, 20 Mbit/s, swinging delay | 100 | 100 | 100 | 100 |
| 333, 0.65 Mbit/s | 60-62 | 60-61 | 64 | **0** |
| The same, queue of 100 ms | 60-61 | 61-62 | 63-64 | 66-67 |
| The same, queue of 1 s, reordered by up to 70 ms | 52-55 | **0†** | 63 | **0** |
| The same, queue of 1.5 s, sorted by flow | 53-54 | **0†** | 63-64 | **0** |
| 333, 0.25 Mbit/s, queue of 300 ms | 19 | 19-20 | 21 | 21-22 |

Deleting the slow trials took 200 lines, and raised the far and lossy link at the default timeout from about 60% of the votes that it lets through to 99%.

It has two prices. **A link that is too thin and reorders packets now needs the setting.** And **a stated rate is trusted,** so one that is too high is worse than none. `status` advises in both cases.

## What a stated rate ends

| Open bug | Unset | Stated |
|---|---|---|
| [k62-leap-halts](bugs/open/k62-leap-halts.md) | Samples stop for a while | No refusal, at 120 or 400 queries a second |
| [reordered-thin-link-stays-full](bugs/open/reordered-thin-link-stays-full.md) | No votes, in eight voters of eight | 31 a second, also in the first 10 s |
| [full-link-sheds-answers](bugs/open/full-link-sheds-answers.md) | About 5,000 of 6,000 answered | All |
| [pulses-fill-uplink](bugs/open/pulses-fill-uplink.md) | 92 to 100% of the votes | 100% behind six shapers, from the first pulse |
| [short-uplink-collapses](bugs/open/short-uplink-collapses.md) | 70 to 89% of what fits | 89%: **not ended** |
| On 128 kbit/s after an outage | Refuses for 13 to 19 s, and a minute in one run of thirty | 8 to 14 s in 16 runs |

All five stay open for a node without the setting.

## Choices

- **The node uses 95% of the stated rate,** as of a timed one. That twentieth is what short-uplink-collapses still lacks, since votes have only half of that link. Using 98% would probably pass its test. But the last column shows what a rate over the link's costs, and the count leaves out framing and IPv6's longer headers.
- **A stated rate replaces only the timing.** The count of the queue, and the order in which queries are shed, are the meter's. Callers meet the stricter quotas of a limited link only for a minute after a queue has stood, so stating a fast link's rate changes nothing for them.
- **Answers may take all that the node's own packets leave,** where a timed link allows them 55%. That share made up for an inexact count. So a flood of challenges from real addresses can take all of a thin link's votes. It can't take its samples.
- **Pings go on, every 4 s.** They change no rate. If under a quarter come within 700 ms, for 10 s more than otherwise, `status` advises setting the rate or lowering it. A node that is over 700 ms from nearly all peers gets that advice too, so it is worded as a possibility.
- **A number without a unit is refused,** and so is "10 MB", since a wrong guess is off by a factor of eight.
- **The setting binds only a node that uses polls.** No other sends enough to fill a link, unless it is flooded.

Not tried: pacing the packets at the stated rate inside the node, which would help behind queues of under 100 ms. And letting trials lower a stated rate, which would bring back the guess.
