# One proof, whose draws are the first view

This replaces [backoff.md](superseded/backoff.md), [paced-views.md](superseded/paced-views.md) and "When to survey" in [floor-margin.md](floor-margin.md).

## Problem

On 1,000 one-core hosts, a node that served nobody cost 1.8 times what a serving one did, and a heal took 14 s. The gate made its own bursts: surveys in a cut, a first proof that was thrown away, and then a whole view.
The backoff existed only to spread them, and the simulator never ran it.

## The limit

A client takes 400 samples in its first 5 s, and they must be 400 different draws. A winner is seated 2.5 s after its draw, so that speed buys nothing. So a node that draws *r* times a second
can serve after max(2.5, 400/*r* - 2.5) seconds, and no design does with fewer than 400 handshakes. The proof itself needs about 100. Independence sets the price of a start, and the proof is free.

## Options

3,000 prefixes with every lie and the flood (`prefixes-3000.toml`, seed 71), one run each, all with the learning of b3da1c1. The second row is from the review that proposed it.

| | Heal, median | Lucky streaks in the first minute, against independent draws | Busiest pace |
|---|---|---|---|
| Two proofs, surveys and a backoff (b3da1c1) | 9.3 s | 0.98 times | 60 draws a second, and surveys of 100 at once |
| One proof at the usual pace | 4.7 s | **4.9 times** | 20 |
| The same, and waiting for a full view | 17 s, by arithmetic | 1 | 20 |
| **One proof, at 60 a second while it seems near** (fe9c960) | 5.0 s | 1.00 times | 60 for 7 s |
| The same at 80 a second (ab5b5f8) | 3.8 s | 1.02 times | 80 for 5.25 s |

The last two cost a real daemon the same over 20 s: 107 and 104 ms. The faster one meets the goal of 4 s. But all the nodes of a host heal within two seconds of each other, and its burst is 60 draws over the usual, against 40.
Hosts that are nearly full break the promise of steady samples, and a second of a heal breaks none. So we kept 60.

## What was built

A node without a proof draws its slots in a ring. It *hopes* when its latest 32 draws, applied to its memory, would meet the requirement. It then draws 60 a second, and otherwise 10, and rests.
Hope sets only the pace, so it needs no safety argument. A bucket that refills at the usual pace bounds what a node just under its floor can waste.

The gate opens on the shortest run of recent draws that is a proof and has 273 winners. Earlier winners are dropped, and the empty slots are drawn just as fast as a client needs them.
The odds of a proof went from 1,000 to 100,000, since no second proof follows.

The gate no longer asks whether the node is still learning. A draw counts only if the memory was then nine tenths of its present size. That covers a stale floor, and a node under the right one does not wait 4 s.

Open requests are now bounded by the slots: 720 of them with four hosts each, against a table of 8,192.

## What it costs a daemon

`bench/cmd/starts`, the median of five daemons in 12,000 prefixes under the flood, side by side on a busy machine. CPU over 20 s, as a multiple of a steady 20 s:

| | Cut | Cut off | Heal | Restart |
|---|---|---|---|---|
| b3da1c1 | 2.40 | 1.87 | 1.96 | 3.18 |
| The new gate alone (another run, in which b3da1c1 took 2.22, 1.49, 1.52 and 2.65) | 2.03 | 1.42 | 1.40 | 2.50 |
| With no crawl in a cut, the disk taken whole, and [fewer repeats](fewer-challenges.md) | 1.05 | 1.06 | 1.26 | 2.09 |

Other work then made a serving node a quarter cheaper, and a heal came to 1.63 times that. So a node now rests through its heal too. Nine daemons each; the first three rows ran side by side, and so did the last two:

| | Cut | Cut off | Heal | Until it serves |
|---|---|---|---|---|
| Short steps while it hopes, and for 3 s after (a profiler ran on these; 1.63 without) | 1.39 | 1.61 | 1.84 | 3.5 s |
| Short steps only for those 3 s | 1.27 | 1.23 | 1.48 | 5.2 s |
| No short steps | 1.30 | 1.24 | 1.40 | 4.8 s |
| **That, with the two exceptions below** (e12154f) | 1.31 | 1.29 | 1.39 | 4.5 s |
| b3da1c1 | 2.18 | 1.79 | 1.83 | 10 s |

Among 3,000 prefixes a heal then takes 5.8 s. Resting let cuts that were timed to each start reach 13.7%, and a rest's 45 draws overflowed a thin link's queue. So a node keeps its short steps after a short spell
of serving, and while its proof's draws are being lost.

The 4.5 s before a healing node serves take 2.4 times the steady rate. That is the 400 handshakes, and only a slower heal would lower it. What is left in a cut is mostly repeats to silent hosts, and long lists.

## Stopping without surveys

Modelled draws, a floor of 8,000 and a memory of 1.31 floors. Seconds to refuse:

| Live, in floors | With surveys: median, 99th percentile | Now | The slowest, and of how many runs |
|---|---|---|---|
| 0.125 | 4.8, 5.5 | 4.8, 5.5 | 5.5 of 1,000 |
| 0.69, an even split | 8.5, 10.3 | 8.3, 11 | 14.3 of 10,000 |
| 0.75 | | 9.3, 13.3 | 16.3 of 50,000 |
| 0.87 | 10.8, 14.8 | 14.5, 23.5 | 33.3 of 50,000 |
| 0.95 | 14.5, 31 | 29, 52 | 58 of 500 |
| 0.99 | 30, 101 | 54, 149 | 245 of 300 |

So the 20 s now hold under 0.75 of the floor, and it is 40 s up to 0.87. In a memory that is four fifths dead, a cut of a half takes 23 s, where it took under 12.5.
With a memory of 1.5 floors and a resting node, a second model found 23 s and 49 s as the worst of 50,000.

The bound on the harm is unchanged, since it is in answers and not in time. But surveys used to stop a node well short of it, and the 48 answers renew with each spell of serving. That shows where answers are few.
So a node whose last spell had under 600 answers stops at a shortfall of 12. Cuts to 0.87 of the floor, timed to each start, for an hour:

| After a short spell | Hostile at 5 draws a second | In a memory that is four fifths dead | False stops of 500 nodes that have lost an eighth |
|---|---|---|---|
| No change | 12.8% | 13.5% | |
| A disproof at odds of 1,000 | 11.3% | 12.7% | 13 |
| A shortfall of 16 | 12.5% | 11.6% | 0 |
| **A shortfall of 12** | 11.7% | 11.1% | 0 |

A model reader found the first row, in which one or two windows in 100 passed 15%. With surveys its model gave 10.9% at 5 draws a second.

Of 50,000 modelled nodes that lost an eighth of their network, none refused in 10 minutes. In 100 hours a node at 0.87 of its floor began to serve 0 times, and once among ghosts. At 0.95 it did 25 and 6 times.

## The sweep

The method is that of [floor-margin.md](floor-margin.md#the-sweep). No promise broke.

| Depth | 14% | 17% | 19% | 20.5% | 22% | 23.5% | 25% | 28% | 33% | 36% |
|---|---|---|---|---|---|---|---|---|---|---|
| Worst window, with the learning of b3da1c1 | 13.1% | 13.5% | 13.5% | **14.0%** | **14.0%** | 13.3% | 12.8% | 13.1% | 12.9% | 13.0% |
| With learning by sectors, on other seeds | 13.0% | 13.3% | 13.5% | 13.9% | 13.7% | 13.2% | 12.3% | 13.0% | 12.3% | 12.7% |
| Nodes that refused there, of about 788 on both sides | 80 | 100 | 118 | 218 | 652 | 692 | 604 | 592 | 595 | 595 |

Two more sets of seeds, on the later changes, gave at most 14.0% and 14.1%. From 25% on, nodes refuse too soon to fill a window, and the figure is for what they served. The worst at b3da1c1 was 14.0% too.

## What failed, and wrong guesses

- **A proof that reached back to a memory under the floor** was disproved as soon as its oldest draws settled. Every tick of a proof must now come from a memory that is large enough.
- **Old draws made a proof with nothing to deal.** After `reset-reach`, a minute of slow draws proved the lower requirement at once, but their winners had left the view. Only fresh draws count toward the 273.
- **Cuts timed to each start** got a mean of 13.6%, where b3da1c1 gave 13.0%. We expected that proving a whole view would cure it. But the silent slots of that view were then refilled at haste, in the cut.
  Now they are refilled only as fast as a client needs, and after a spell of under 30 s the proof outlasts the haste. The worst case is 13.0%.
- **Hosts with three dead neighbours** answer after 1.5 to 3 s on a link that is not slow. So settled draws must be able to make a proof on any link.
- At half the pace the estimate went back a minute, which delayed the vote on a node's address after an eclipse.

## Weighed, not built

| Idea | Why not |
|---|---|
| Keep each slot's prefix through a cut, and ask the silent ones again after the heal | It halves the burst of an even split's heal, but needs the usual pace throughout the cut, and does nothing for a restart |
| Seat winners first in, first out, with no schedule for each slot | Simpler, and the view is always full. But it changes the slot mechanism that the fairness argument rests on |
