# Held rounds cost draws only while their reader misses some

It amends [open-rounds.md](open-rounds.md).

## The problem

`WhenDue` told its source of every round that it could hold, so that dropping one spoilt no other. Each costs a draw a second: 8 at 1.5 s ahead, which is the reader of nine in ten of the lab's nodes. In [the run of 50,000](launch-at-full-size.md) the median host's readers dropped none. And those draws begin all at once, with a tenure's worth, in the first seconds of serving, when a launch or a heal has filled the core.

## The rule

- A stream states no open rounds at first.
- Each held round has a count of the drops that its stream allows for. A round that has had more before it says `TooSoon`. That holds whatever was stated, so there is no moment between two modes in which a round is neither covered nor marked.
- Once rounds have been missed for over 2 s, with no gap of a minute, a new stream replaces the first, on the same timetable, and states all that can be held. After a minute without a miss it is replaced again.

## Options

| Option | Verdict |
|---|---|
| Never state them, and mark the rounds behind each drop | The study's prototype. A reader that is always slow would have every round marked, and the manual promises it independent ones |
| Replace the stream at the first miss | Built. A reader that stalls every 5 s has 29 rounds marked, for 40. But one standstill of a host would raise all its daemons' draws for two minutes, and the Go client would throw away its stock just when seats are short |
| Drop the rounds behind a dropped one, as a schedule of polls does | Not built. A stall of half a second would cost the whole look-ahead, and their seats would be lacking next |
| Move each held round to a later interval, as the stock does | Not built. `early` has been told when it is due, and the stock has used up the time for which its peers are sure to last |
| Fewer draws for each open round | [Tried before](cheaper-loop.md#fewer-draws-for-open-rounds). It holds only near four rounds a second |
| Change `Open` within a stream | Not built. A daemon of 0.9.2 would ignore the frame, and the reader would take its rounds for covered |

The TypeScript client has no look-ahead, and holds no round.

## What it gains

Real daemons under the flood, each read by `WhenDue` 1.5 s ahead, side by side with 0.9.2 on one core (`bench/cmd/steady`, with `WhenDue` in place of its plain stream). Each row is one run, with the collector's setting unchanged.

| | Challenges a second: 0.9.2; now | CPU, as a share of 0.9.2's |
|---|---|---|
| The Go client, among 12,000 prefixes | 31.4; 23.7 | 0.87, and 0.88 on another seed |
| The library | | 0.89 |
| The Go client, among 24 | | 0.91 |
| The library | | 0.93 |
| A voter, which holds no round | 22.0; 21.9 | 1.01 |

A node now draws 22 seats a second for such a reader. Two of those are [the margin for freezes](ages.md), and stay.

In the lab, with 120 daemons on one core, challenges fell from 38 a second to 30. A sample took 39 µs for 42, 49 for 55 and 41 for 45, launch included.

**A wrong trail.** In our first eight pairs in the lab the new build's launch took 2 to 160% more CPU. That build was linked with cgo, and the old one was not. Built alike, six launches each took 68 to 85 ms a daemon, against 64 to 92.

## What it costs

A node that draws no more than it needs has no seats to spare for a miss. So after a prompt reader has stalled for 1.3 s, about 20 rounds say `TooSoon`: those that were held, and those of the seconds in which the draws follow. Their peers come again up to as many rounds early as were dropped. A reader that then stalls again has 20 more marked, and none from then on. Before, it had 8 in all.

With fewer seats, rounds in a small network are more alike, as those of any other caller are. Among 120 prefixes, 0.2 to 0.35% shared over half with an earlier one, for 0.1 to 0.2%.
