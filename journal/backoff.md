# Backing off on a full host

## The problem

`tessellate` breaks at its peaks, and always in one way: while the cores are full, clients get rounds over a quarter of a second late, and lose them.
Profiles of db8106c with 800 nodes on four cores, in percent of the nodes' CPU:

| | Cold start | Steady | Heal |
|---|---|---|---|
| Sending and receiving | 23 | 23 | 20 |
| Verifying | 12 | 21 | 26 |
| Handling packets | 12 | 12 | 10 |
| The API | 4 | 12 | 8 |
| The runtime's monitor thread | 13 | | 8 |
| Page faults, within other rows | 13 | | 1 |
| Starting the process | 8 | | |

The cost of starting a process was left alone. It is paid before anyone serves, so it starves nobody.

## The first view

With a thinner crawl and a view drawn over 7 s, every node still found its proof, and began its view, within the same few seconds.
Cold starts of `tessellate` without its faults, four cores each, six at a time on a quiet machine. Each cell is the slowest node's samples a second in each run; 80 holds.

| | 400 nodes | 480 | 700 | 900 |
|---|---|---|---|---|
| db8106c | 60, 66, 62 | 12, 46, 20 | | |
| No backoff | | | 36, 60 | 0, 2, 0 |
| A random wait between proof and view | | | 74, 70, 80 | 24 |
| That, and resting while late and unproven | | | 58, 74 | 8, 42, 60 |

Four runs failed to start, for a reason that was not recorded. With fewer nodes in the other runs, db8106c held at 360 (three of three), 400 and 440 (two of three), and never at 480.
In such runs the wait held at 560 (three of three). At 680 it held in none of three with a threshold of 20 ms, and in four of six with 5 ms. We took 10 ms.

Resting while late, alone, and holding the gate as if the node were still learning, alone, each still broke in one run on a busy machine. Resting while unproven made no clear difference, and slows a proof. These were switches in throwaway builds. The wait is d008ee0.

The price: near a host's limit a later join takes about 15 s at the median, and up to 25.

## The cut

We guessed that the heal would be the next limit. In the first whole run, at 640 nodes, the heal held and **the cut** broke. About 5 s after it every node surveys, and sends 10 to 17 times its usual challenges while it still serves.

Starting no second survey in a late step (not kept) cut the nodes that broke by over half, but some still broke in 17 runs of 18, from 560 nodes up. The first survey comes before any lateness, and is enough to fill the host.
So a node whose steps are a millisecond late on average spreads each survey, 20 tries to a step.
With that no node fell short in a cold start and a cut at 640 nodes, in one run.
