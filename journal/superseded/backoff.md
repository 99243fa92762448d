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

## The lateness that nobody saw

Whole runs still broke at 150 nodes a core, in the cut and at the end of the cold start.

We guessed that nodes in the testbed did not rest, or woke too often. They do rest: a traced node took 4 steps in 3 s, each behind a bunch, and made about 55 system calls a second.
Its profile was flat: verifying 28%, receiving 15%, the API 12%, sending 12%, handling packets 11%, saves 3% (9% in a cut), the collector 2%. Nothing there was worth removing. The faults were in the backoff.

- **Lateness was taken from the timer.** But a round starts most steps, and the timer runs a sixteenth of the pause behind it. So a resting node saw no lateness until it had waited 47 ms for a core. It is now taken from the round (90dc5e3).
- **A survey is wasted on a deep cut.** Doubt begins after 5 s, and a survey's tries settle 4 s later. The draws alone refuse a cut of a half in 7 to 8.5 s. So a node that shares its host gives its draws 3 s first. When it stops serving it drops the rest of the survey, which it used to send at once, and rests for 4 s more (78a4940).
- **A heal then filled the core** for ten seconds. The longest wait is now 30 s, at 15 ms of lateness. That is 2 s for each millisecond, as before.

`tessellate`'s attack with one fault, a split from 66 to 88 s, for 136 s. All of it ran on one core of a busy machine, once for each row, with seed 5. The cells are the most processes that waited for the core, over any 2 s.

| | Nodes | First views | Cut | Views after the heal | "steady" |
|---|---|---|---|---|---|
| Before | 175 | 86 | 147 | 26 | Broke at 26 nodes in the cut, 66 a second |
| The first two changes | 175 | 60 | 4 | 73 | Held |
| All three | 165 | 31 | 5 | 12 | Held |
| All three | 175 | 41 | 5 | 15 | Held |
| All three | 185 | 96 | 8 | 126 | Broke at one node in the heal, 76 a second |

The changes to lateness and surveys were not measured apart. The row without the longer wait differs from the next by no more than runs may: the first row has 26 after the heal without it.

The price is paid on a shared host. In 60 sieges a cut of 30% was refused after 13 s at the median and 16.75 s at worst, against 12 and 16 s without the 3 s. With 4 s, one of 12 took 17.5 s, and with 2.25 s some surveys began.
A cut of a quarter, for which no time is promised, took up to 23 s against 18. And more hosts now count as shared or full, so joins and heals on them are later: the slowest start above took 50 s, against 47.

Making short waits likelier than long ones showed no gain in one cold start, and was not kept.

## Where it ended

Six machines ran whole `tessellate`s on four cores each, in this order: f516dca at 600 nodes, db8106c at 400, f516dca at 660, db8106c at 440, 44d93eb at 660 and 740, and e290cef at 600.
They held 6, 6, 6, 4, 5, 3 and 5 times of 6. [Results](../earlier-figures.md#nodes-on-a-core) has the sums. On other machines, 86ae4a9 had held two of three at both 600 and 660, and db8106c none of four at 440.

The machines differ from minute to minute by more than these sizes do: one that failed at 660 then held at 740. The two failures under 740 were in the last two commits, which changed only the stated reach and the surveys of a node that is cut off. Two runs can't tell that from chance.
What breaks is still the end of the cold start, when every first view must be drawn before the 60 s are up.
