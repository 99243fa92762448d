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

**Streaming a node's memory** into the cache at the start of its step was tried later, with a walk by reflection that was not committed.
`flood`, 3,000 nodes, 130 s: 197 s without it, 191 s with everything streamed, 189 s without the largest tables. Streaming cost nearly
what it saved. A sieve that spares dead addresses the directory, with entries unpacked without branches (`cc04ada`), gave 179 s to 172 s
(`liars`, 3,000 nodes, 70 s). What remains is cache misses spread over many functions.

[drop-path.md](drop-path.md) has the later work on the flood, which made `flood-1000` 1.5 times cheaper.
[simulator-speed.md](simulator-speed.md) has the latest on time, and the present estimate of memory.

## After the core was rebuilt

**Problem.** A run of 50,000 nodes had come to cost 8 core-hours and 43 GiB, twice what it did. The aim was 3 core-hours and 28 GiB, with nothing else simulated or judged.
**It was missed.** A cold start is 18% cheaper, steady running a few percent, and memory is as it was. Nothing larger than 12,000 nodes was timed.

**Why.** In steady running 71% of the time is inside the core, 23% in the lab and 5% in the collector. Look-ups in the prefix memory take 10%, and no other function over 4%.
The judge takes about 9%, and the barriers 2%. On this AMD EPYC virtual machine a cache miss costs 200 ns near other recent reads and 400 ns elsewhere, in spite of huge pages.

The runs are `liars` with `prefixes` set, seed 1. Each row's versions ran side by side, once, on a busy machine, and all but two left the summary byte for byte the same.

| Change | Nodes, prefixes, seconds | CPU seconds before | After | Kept |
|---|---|---|---|---|
| The attackers' slices come from a table of their own (`df44d5c`) | 2,000, 1,500, 120 | 220 | 214 | yes |
| No allocation in `Pool.Warm`, which made a quarter of all garbage; chunks as slices (`b1dc450`) | 3,000, 3,000, 100 | 321 | 314 | yes |
| Collect at 50% growth, not 15% (`edce8cd`) | 4,000, 2,000, 110 | 437; 1.9 GiB | 414; 2.5 GiB | with `--memory` |
| These three, and the new dealer (`62374fa`) | 12,000, 11,000, 60 | 1,388; 8.2 GiB | 1,142; 10.4 GiB | |
| A prefix's listing inside its entry; lists packed without copying hosts | 3,000, 3,000, 100 | 314 | 301 | no: 32 more lines in the core |
| The same and `Pool.Warm`, with a small table for the map of seats and an array of the holders' addresses | 2,000, 1,500, 120 | 214 | 200 | no: 62 lines more again |
| A repeated announcement is skipped for 2 s, known by its cookie (equal statistics, not the same summary) | 4,000, 2,000, 130 | 470 | 445 | no: 26 more lines, and it rests on a habit of the lab's attackers |
| The judge's directory and the routes are fetched ahead | 4,000, 2,000, 110 | 415 | 414 | no |
| Profile-guided optimisation | 2,000, 1,500, 120 | 209 | 215 | no |
| The same without bounds checks, for `GOAMD64=v3` (this one changed the summary) | the same | 209 | 207 | no |

The changes to the core would give about an eighth together. They were left out to keep it small, and were not committed.

**Streaming, again.** Since misses are so dear, a walk by reflection listed each node's tables, and ticks took turns at several ways of loading them (3,000 nodes and prefixes).

| At each step | Saved |
|---|---|
| A burst of prefetch instructions over the whole node; the processor drops most of them | nothing |
| Read the tables under 6 KiB | 2 to 5% |
| Read the whole node, about 350 KiB | 7 to 8% |
| Read most small tables, and prefetch the next node a little with every packet | 10% |

With everything read ahead, the rest of the step still took three quarters of its usual time. **So the guess that a step is mostly waiting was wrong,** and no order of
events can halve it. A tenth does not pay for assembly and `unsafe`.

**Memory** was about 490 KiB a node, live, with 7,800 prefixes: the prefix memory 155, the view 135, filters 45 and the judge's tables 35. Only the last is the lab's.

## Memory

**Problem.** `tessellate` at 50,000 nodes took 66 GiB, and the machines at hand for many runs had 32. That allows about 600 KiB a node,
the collector's slack included. Heap profiles at 6,000 nodes showed where it went.

| KiB a node | Before, at 6,000 nodes | Now, at 50,000 | How |
|---|---|---|---|
| Prefix entries | 112 (about 400 at 50,000) | 178 | 14 bytes, not 32 |
| Their index | 16 (64 at 50,000) | 38 | Three quarters full, not half |
| Slots and their searches | 73 | 41 | A search exists only while it runs |
| Holders and guests | 49 | 27 | Guests exist only while they wait |
| Filters of callers and contacts | 73 | 36 | Smaller, and dropped once a node knows that it is reachable |
| Quotas | 40 | 0 | Half a byte a cell, and dropped after an overload |
| The judge's tables | 59 | 33 | Fuller, and rebuilt every 10 s |
| Packets in flight | 54 | 6 | Pages, not growing buffers |
| Requests, answers, lists, the rest of the core | 57 | 58 | |
| Agents, recorders, disks, the plan | 12 | 15 | |
| Live heap | 563 | 432 | |

The first column is at 43 s, as the cold start ends, and the second at 200 s (`5e2002a`), so the two differ in more than size.

**Result.** That run (`tessellate`, 50,000 nodes, 10 minutes, seed 201) took 34 minutes, 4.45 core-hours and 28.4 GiB on an 8-core AMD EPYC virtual
machine. The live heap peaked at 23.1 GiB, at the heal. The 8.8 core-hours of before were spent on another processor, and with a cold start
that alone took 15 minutes here against 4, so most of the time saved is the protocol's. With that older start the peak was 28.7 GiB. 32 cores were not tried.

**The entry.** Only the first option was built; the other sizes are arithmetic, for 13,000 prefixes with the index.

| Entry | KiB a node | |
|---|---|---|
| Half an address for each host, the network's usual port and one other; anything else whole on the side | 245 expected, 216 measured | Chosen |
| Half an address and a port for each host | 314 | Too large beside a cold start |
| Two ports for each entry | 271 | Needs no usual port, but saves less |
| Records of any length | about the second | Their references and slack eat the gain |

The pool's logic still works on the whole entry, and a run's record was byte for byte the same before and after (`17b7564`). The usual port is
that of the first host heard. An attacker can spoil the guess, and IPv6 and AS prefixes are never packed: such an entry takes 46 bytes, not 32.

**Two wrong guesses.** The heap held few pointers, so collecting at 5% growth looked free. But searches were then allocated at each draw, and
the collector took 20% of a run. Searches are now reused, and it runs at 15%, or sooner near the memory limit. Second, the block that asks
for huge pages was thought never to be touched. Go clears all of a block that overlaps used memory, which explains a run of 12,000 nodes that
peaked at 6.0 GiB, exactly that block's size, where another peaked at 5.0. It is now many small blocks.

**The estimate** that refuses a run is 300 KiB a node, 23 bytes for each prefix that it remembers, and 80 more if that is IPv6. It leaves out the burst at a heal, which
comes out of the collector's slack when memory is short.

| Run | Peak resident | Estimate |
|---|---|---|
| `liars`, 3,000 nodes, 80 s, all IPv6 | 1.6 GiB | 1.7 GiB |
| `liars`, 12,000 nodes, 70 s | 5.0 GiB | 4.9 GiB |
| `tessellate`, 50,000 nodes | 28.4 GiB | 27.7 GiB |
| `nat`, 50,000 nodes | 59.4 GiB | 59.9 GiB |
| `wrong-address`, 50,000 nodes | 45.5 GiB | 54.9 GiB |

With 420 slots and slices it was up to 30% too low, and is now 430 KiB and 25 bytes. That rests on runs of 70 s at `441dd3a` and `5f8644d`; the larger sizes are extrapolated.

| Run | Prefixes | Peak resident | Estimate before | Now |
|---|---|---|---|---|
| `liars`, 1,000 nodes | 888 | 503 MiB | 376 | 505 |
| `liars`, 3,000 nodes | 2,592 | 1,590 MiB | 1,113 | 1,509 |
| `flood-10`, 1,000 nodes, on a layout | 1,128 | 484 MiB | 382 | 511 |
| The same among 44 hostile /8s | 12,264 | 740 MiB | 626 | 776 |
| The same with 2,000 nodes | 13,264 | 1,423 MiB | 1,232 | 1,536 |

A router's flows were put at 550 KiB, which let `nat` start with 55 GiB. It then spent its time collecting, at 45 s for each simulated second. They are now put at 1,150 KiB,
fitted to that run. That is too much for `wrong-address`, probably because its flood is a tenth as strong.

## Models

| Fault | Model | Not modelled |
|---|---|---|
| Pause | No steps. The socket keeps the oldest 512 packets. One request waits, and is answered before the first step. | |
| Short of CPU | A step when the node has earned one, and at least once a second. It reads one packet for each 20 µs earned. A round waits for its share of the next 100 ms, as in the testbed. | Rounds that queue behind a step |
| Disk | Snapshots on the library's timetable, taken only if a restart will read them. | A damaged file is simply a missing one. |
| Signature | A 64-bit hash of key and message. | Forgery, and the cost of Ed25519 |

The first model of a node short of CPU also held its client until the next step, for up to a second. That gave 72 samples
a second in some 10-second windows whatever the core did. The library answers a round without waiting for a step, so the
model was wrong; the steps are as late as they were.
