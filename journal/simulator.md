# The simulator

**Problem.** Most ways to lose fairness show only in the worst node of a large network, so the protocol has to be tuned
at 50,000 nodes, with the production core, and a failure has to replay exactly on any number of cores.

All figures are CPU seconds of `peersample-lab sim` on a 32-core Xeon virtual machine that other jobs kept at a load
of 20 to 140. Wall times there mean little. Pairs were run side by side, once each, so differences under about 3% are noise.

## Time

Nodes are stepped every `core.Step` at their own phase, as the real driver steps them. A step is cut into ticks shorter
than the fastest packet (10 ms). Nodes of one tick can't hear each other, so any worker may take any of them, in batches
that shrink towards the end of the tick. A node reads its packets sorted by arrival, sender and the sender's count, and
has its own random numbers. Nothing else is needed for the result to be the same with any number of workers.

An event queue for each worker was not built: it pins nodes to workers, and seeds and lone nodes are far busier than the rest.

## What was tried

| Change | Run | Before | After | Kept |
|---|---|---|---|---|
| Stop counting reflected replies as honest gossip | `flood`, hostile packets a second at each node once all have joined | 2,000 (500 nodes, still falling) | 270 (1,000 nodes) | yes |
| Flood straight from the agent's buffer; sends batched so that address look-ups overlap | `flood`, 1,000 nodes, 100 s | 80.2 s | 75.2 s | yes |
| Huge pages under the heap | `flood`, 2,000 nodes, 80 s | 157.7 s | 153.4 s | yes |
| Prefetch the next node's letters, core, agent and recorder | the same | 153.4 s | 145.8 s | no |
| Halve a packet arena that is under a quarter full | flood of 1x, 4,000 nodes, 70 s | 153.0 s; 149 MiB of arenas at the end; peak 2,159 MiB | 152.9 s; 77 MiB; peak 2,119 MiB | yes |

The step was 125 ms for all but the last row, and 250 ms for that.

**The runaway flood.** The first run received 50 packets for each sample, where 4 were expected. Attackers forge pulls
from honest addresses. The reply reached an honest node, was counted as honest gossip, and bought 104 more hostile
packets, of which more than one was again such a pull. The judge now counts a list as honest gossip only if it was asked for.

**A wrong guess.** The first version (`ba9bba2`) wrote the flood to a scratch buffer, so as to know its size and spread it
exactly among the honest packets. A profile put 3% in the line that reads a packet's length, and that was taken for the
scratch buffer. It was the first read of honest packets from other cores' caches, and it stayed. The flood is now spread
at the rate of the step before, which is exact only while that rate is steady.

**Prefetching** needs assembly, `unsafe` and the layout of other packages' structures. That is too much for 5%, and it was not committed.

**Where the time goes.** At 10,000 nodes, 65% is inside `Core.Receive` and the largest items are cache misses: the prefix
table (17%) and the filter of recent callers (8%). A node's state is cold at every step, even with 125 nodes (35 µs a
step, against about 70 µs with 10,000). The other lever is the size of a join. Every honest gossip packet buys 104
hostile ones, and a node of a cold start got about 1,400 of them, as many as in ten minutes of steady running.

## Memory

| Nodes | Live prefixes, about | Peak resident | Step |
|---|---|---|---|
| 1,000 | 890 | 0.48 GiB | 125 ms |
| 2,000 | 1,780 | 1.00 GiB | 125 ms |
| 4,000 | 3,000 | 2.07 GiB | 250 ms |
| 10,000 | 5,000 | 6.85 GiB | 125 ms |
| 50,000, stopped at 15 s with half of them started | 6,000 or more | 22.7 GiB | 250 ms |

The estimate that refuses a run is fitted to the first four rows: 390 KiB a node, and 60 bytes for each prefix that it
remembers. It gives about 53 GiB for 50,000 nodes, which is an extrapolation. It leaves out ghosts that nodes remember.

Of the live heap at 4,000 nodes, the prefix tables are 25%, slots and views 30%, the filters of recent contacts 19%, the
judge 8% and packets in flight 5%. The collector runs at 15% growth, since the heap holds few pointers.

The goal of 50,000 nodes for 10 minutes in 4 minutes and 28 GiB was missed: the prefix tables alone would take 21 GiB.
The run above had a flood of only 1x and got 13 cores. Its first 15 s took 1,230 CPU seconds, 62% of them in reading
replies, so a full run is unlikely to take under 15 minutes on 32 cores.

## Models

| Fault | Model | Not modelled |
|---|---|---|
| Pause | No steps. The socket keeps the oldest 512 packets. One request waits, and is answered before the first step. | |
| Short of CPU | A step when the node has earned one, and at least once a second. It reads one packet for each 20 µs earned. | Slow rounds |
| Disk | Snapshots on the library's timetable, taken only if a restart will read them. | A damaged file is simply a missing one. |
| Signature | A 64-bit hash of key and message. | Forgery, and the cost of Ed25519 |

The first model of a node short of CPU also held its client until the next step, for up to a second. That gave 72 samples
a second in some 10-second windows whatever the core did. The library answers a round without waiting for a step, so the
model was wrong; the steps are as late as they were.
