# The launch and the heal of 50,000 daemons

This file has the tables of the main job at full size, with 100 daemons to a core. [Earlier tables](where-the-time-goes.md) are of 1,600 and 25,000.

## The first run: 0.9.1

**The question,** set before the run: what do 50,000 real daemons do under `tessellate`, and where does their time go? That many had last run at fa7af68, before the protocol read each sector twice.

**Method.** One run of eae55c50, made by a reviewer: `peersample-lab host tessellate --nodes 50000 --seed 270110 --gather 250ms --relay`. It had 500 one-core virtual machines, MTU 1,500 and the two preparations in the lab's manual, and took 19 minutes and 154 core-hours. The design's 1,000 hosts were refused, and 500 offered, so each carried twice the daemons that it should. Their processors differ up to twofold, and their traffic goes through tunnels, which use the same core. A process's times are the kernel's own accounts of its threads, as `report` prints them. A *sound* host had under a tenth of its core stolen, and no stall of 0.25 s.

| Promise | Verdict |
|---|---|
| Fair | Held: 10.1% of 1.9 billion samples, and 11.9% at the worst node |
| Verified | Held: the oldest was 29.8 s old |
| Independence; being sampled | Held. The longest wait was 92 s |
| Steady | **Broken:** 2,935 nodes were slow and 237 refused. On the 443 sound hosts, 673 and 154 |
| Recovers | **Broken:** 11,207 starts and heals took over 60 s, 9,378 of them on sound hosts. Four nodes of the fullest host served over 20 s into the split |

| Seconds to serve | Half | 90% | Last | Long tail | Limit |
|---|---|---|---|---|---|
| Launch, from when the floor could be met | 45.8 | 60.3 | 262 | 202 | About 20 |
| Heal | 18.1 | 30.8 | Over 180 | Over 149 | About 8 |
| Later join | 11.7 | 25.0 | 145 | 120 | 4.5 |
| Restart with a good disk | 4.5 | 6.9 | 69 | 62 | 1.5 |

| Up to the 90% | Computing | Kernel, with sending | Waiting for the core | Disk | Asleep, for peers | CPU | Packets in |
|---|---|---|---|---|---|---|---|
| Launch | 0.45% | 0.12% | **78%** | 0 | 22% | **260 ms** | **71,000** |
| Heal | 0.44% | 0.07% | **83%** | 0 | 17% | **92 ms** | **28,600** |
| Later join | 0.96% | 0.22% | 21% | 0 | 78% | 158 ms | 24,000 |
| Restart | 1.4% | 0.65% | 9% | 0 | 89% | 94 ms | 3,600 |

| Milliseconds | Typical | Slowest 1% |
|---|---|---|
| A call of `Sample` | 0.4 | 11 |
| Lateness of a streamed round | 1.3 | 12 |

| Percent of a core, on 20 hosts | Daemons | Attackers | Clients and judge | Tunnel and kernel | Stolen | Busy |
|---|---|---|---|---|---|---|
| Launch, 20 to 65 s | 51 | 12 | 9 | 15 | 7 | 95 |
| Steady | 31 | 7 | 9 | 14 | 3 | 63 |
| The cut's first 15 s | 38 | 8 | 8 | 15 | 3 | 70 |
| Halted | 26 | 6 | 8 | 13 | 6 | 56 |
| Heal | 50 | 11 | 9 | 19 | 8 | 97 |

**How the limits are counted.** A full host gives its daemons half of the core, so 100 of them take 200 times the CPU of one. For this run's work that is 52 s in a launch and 18 s in a heal, about what they took. The limit is the same sum for the least work that has been seen to do each job: about 100 ms for a start, and 39 ms for a heal. Counting packets and signatures gives a roofline of 90 and 18 ms. A lone start is bound by [round trips](quick-joins.md).

**Why the last were last.** A slower machine, and then overload that fed on itself. Three hosts were 97 to 99% busy over the whole run, where the median was 66%. Their last starters stood in the run queue for 99% of the time, and used 1.2 s of CPU, five times the usual. On one of them only 29 to 73 of the 100 daemons served at any time in the last 100 s, and they kept changing.

**What follows.** The machines were busy, so only less work helps. A launch pulls 426 lists, and each honest one earns about 100 hostile packets at either end. With their audits and that flood they are seven tenths of its CPU. A heal pulls 190, because a cut looks like a crowd that has left.

## The second run: the question

This section was written before the run.

**Do 50,000 daemons now start and heal within their minute on the same 500 cores, and where does their time go?** One machine carries 4,000, which have a third of the sectors and so of the lists. The copy of the run has all the sectors, but reckons its CPU, and its doubles neither believe lies nor fall behind. Neither has the tunnel, the theft, or hosts that differ twofold. The command, the seed and the hosts are those of the first run, which is also the fewest hosts on which it is known to run. It should take 20 minutes, or 160 core-hours.

The musts were set beforehand. A daemon takes at most 180 ms for a launch, 30 for a heal and 2.7 for a steady second. On sound hosts at most 1% of the starts take over 60 s, 67 nodes are slow, and 15 refuse.
