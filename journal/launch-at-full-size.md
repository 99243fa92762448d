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

## The second run: 0.9.3

**Much got better, and every must was missed.** The run was of 68a54449, and took 21 minutes and 169 core-hours. All 500 hosts reported, and 474 were sound. They were other machines than the first run's. A shell read each host's CPU counters every 5 s, and three hosts also ran a profiler for 45 s.

| | First run | Second run | Must | The copy, just before |
|---|---|---|---|---|
| CPU of a launch, ms | 260 | **203** | 180 | 181 |
| CPU of a heal, ms | 92 | **56** | 30 | 25 |
| CPU of a steady second, ms | About 3.1 | **3.09,** and 2.92 at the median node | 2.7 | 2.7 |
| Starts and heals over 60 s, on sound hosts | 9,378 | **3,051, or 2.9%;** 6.5% of the launch's | 1% | None |
| Slow nodes, on sound hosts | 673 | **579** | 67 | |
| Refusing nodes, on sound hosts | 154 | **173** | 15 | |
| Nodes that served over 20 s into the split | 4 | None | None | |
| Nodes that refused then without saying `cut_off` | Some | **51** | | |
| Attackers' share of a launch's first 10 s, ± 0.01 | 10.15% | **10.17%** | No more | |

The first run's steady second is the daemons' share of 20 hosts, and the second's is each daemon's own account. Over the whole run daemons took 34.4% of the cores, and now 33.0. The lab's attackers took 8.2% both times, though a steady node got an eighth fewer packets, so these machines may have been slower.

Fair held, with 10.1% of 2.0 billion samples and 11.8% at the worst node. Verified held, and the oldest peer was 27.4 s old. The longest wait to be sampled was 84 s. Leaving out the 0.5% of rounds that said `TooSoon`, no node's 20 rounds were narrower than chance makes them. **Steady and Recovers broke.**

In the simulator a launch's first views are fairer than before. Here they are not: all samples from 50 to 80 s were 10.2% hostile, and 10.1 later. We take it that honest peers on full hosts answer too late for some draws, which attackers never do. That was not traced.

| Seconds to serve | Half | 90% | Last | Long tail | Limit | The first run's half; 90% |
|---|---|---|---|---|---|---|
| Launch, from when the floor could be met | 39.9 | 52.9 | Over 350 | Over 297 | About 20 | 45.8; 60.3 |
| Heal | 12.2 | 18.7 | Over 180 | Over 161 | About 8 | 18.1; 30.8 |
| Later join | 11.8 | 20.4 | 136 | 116 | 4.5 | 11.7; 25.0 |
| Restart with a good disk | 4.5 | 7.0 | 34 | 27 | 1.5 | 4.5; 6.9 |

| Up to the 90% | Computing | Kernel, with sending | Waiting for the core | Disk | Asleep, for peers | CPU | Packets in |
|---|---|---|---|---|---|---|---|
| Launch | 0.37% | 0.13% | **44%** | 0 | 55% | **203 ms** | **43,300** |
| Heal | 0.41% | 0.07% | **55%** | 0 | 45% | **56 ms** | 5,300 |
| Later join | 0.91% | 0.26% | 16% | 0 | 83% | 149 ms | 22,600 |
| Restart | 1.25% | 0.71% | 12% | 0 | 86% | 92 ms | 3,300 |

| Milliseconds | Typical | Slowest 1% |
|---|---|---|
| A call of `Sample` | 0.4 | 12 |
| Lateness of a streamed round | 1.3 | 13 |

| Percent of a core, on all hosts | Daemons, in user mode | The lab and the tunnel, in user mode | Kernel | Stolen | Busy | Hosts over 95% | The first run's busy |
|---|---|---|---|---|---|---|---|
| Launch, 20 to 65 s | 37 | 12 | 34 | 4 | 88 | 123 | 95 |
| Steady | 29 | 10 | 22 | 2 | 62 | 13 | 63 |
| The cut's first 15 s | 31 | 11 | 26 | 4 | 71 | 17 | 70 |
| Halted | 19 | 7 | 22 | 2 | 49 | 3 | 56 |
| The heal's first 20 s | 41 | 13 | 28 | 4 | 86 | 133 | 97 |

**Why the last were last.** A slower machine. Every host has the same load, so how busy it is from 90 to 370 s tells its speed.

| Busy then | Hosts | Starts and heals over 60 s | Slow nodes | Refusing nodes |
|---|---|---|---|---|
| Under 55% | 157 | 29 | 5 | 0 |
| 55 to 65% | 180 | 168 | 492 | 104 |
| 65 to 75% | 94 | 973 | 157 | 1 |
| 75 to 85% | 41 | 794 | 302 | 10 |
| Over 85% | 28 | 1,648 | 930 | 247 |

The faster two thirds had 0.6 late starts a host, which is within the must. Of the second row's refusing nodes, 83 were on one host that [became full late in the run](bugs/open/full-hosts-miss-the-minute.md). The last three of the launch, of the heal and of the joins were all on the fullest host, and stood in the run queue for over 98% of their time.

## What stands in the way

**The steady load, and no longer the launch's lists.** With every daemon serving, the median host is 60% busy and 69 hosts are over 75%. Half of that is not the daemons'. A launch or a heal must fit in what is left, and on those hosts that is under a quarter of a core.

- **A heal** has a fifth of its former packets, and three fifths of its CPU. A halted daemon still takes about 2 ms a second, so 12 s are 25 ms before it does anything. Its proof is 310 signatures, which are 10 ms. Daemons that serve first then take their 3 ms a second from the rest.
- **A launch** still gets 43,000 packets. Reading and dropping one costs 1 µs in the lab's connection, and [the replies to the flood can't go](price-of-a-packet.md) without honest callers losing theirs. [One list fewer for each sector](waiting-for-keepers.md#other-designs) would save 25 ms, and give liars room.
- **A steady second** [has no large piece left](steady-second.md). In a profile of one host, signatures were a fifth of the time of its daemons and attackers, and no other function had 4%.
- **The machines.** A kernel thread that monitors their memory took 7% of the core in that profile, and the tunnel 6%. We left both alone.

**The copy was wrong about the heal, by half.** Its hosts differ by a fifth, and these twofold. Its prices were fitted to a run in which the flood was half of the work, so they probably put too little on each second that passes. We steered by it all the same, since 4,000 daemons on one machine have too few sectors. There a heal had cost 45 ms for 47, which we took for the price of sending each packet by itself, and should have taken for a warning.

The design's 50 daemons to a core would halve all of this. That has not run: 1,000 machines were refused for the first run, and the second was to be on its terms.

## Beside 0.9.1, on one machine

These are three alternating runs of eae55c50 and 4d886683: 3,400 daemons in 3,200 prefixes on 32 cores, under `tessellate`'s attack, with a split from 72 to 112 s. The machine was robbed in the first pair.

| | 0.9.1 | 0.9.3 |
|---|---|---|
| CPU of a launch, ms | 198; 151; 149 | 139; 132; 135 |
| Its median start, s | 37.4; 32.6; 32.5 | 37.4; **36.5; 36.8** |
| Its slowest | 55.4; 46.4; 46.3 | 49.7; 47.7; 48.9 |
| CPU of a heal, ms | 49; 47; 47 | 47; 45; 45 |
| Its 99%, s | 21.8; 19.1; 19.2 | 16.9; 16.3; 16.3 |
| CPU a sample over the run, µs | 188; 142; 141 | 143; 132; 134 |
| Slow nodes | 628; 1; 6, after the heal | **286; 96; 98,** nearly all [as the split begins](bugs/open/split-draws-a-burst.md) |

That burst came with 0.9.2. In three shorter pairs with a launch of 8 s, which also recorded every round, 0.9.2 had 3,161 to 3,362 slow nodes, and this release 748 to 2,448.

**A steady daemon costs about what it did in 0.9.1,** unless it is read by `WhenDue`. These are three alternating runs of eae55c50 and e0da2a8a, by [the method of 0.9.2's](cost-of-0.9.2.md), which had cost 7% more. The host's speed drifted by a tenth, and the worst pair was at 1.10 to 1.18.

| CPU for each, µs | 0.9.1 | 0.9.3 | Medians' share |
|---|---|---|---|
| Vote, among 12,000 prefixes | 73.5; 64.1; 71.1 | 69.6; 74.0; 82.5 | 1.04 |
| Sample, under the flood | 31.5; 27.3; 29.0 | 30.0; 28.9; 33.0 | 1.03 |
| Sample, with no flood | 19.4; 18.3; 17.8 | 18.5; 18.9; 20.6 | 1.03 |
| Vote, among 24 prefixes | 89.2; 70.8; 74.6 | 79.9; 76.6; 87.9 | 1.07 |
| Sample among 24, under the flood | 68.0; 56.8; 61.0 | 61.1; 58.1; 66.8 | 1.00 |

**A lone start is as quick as it was.** These are the medians of three more such runs, of `starts -seed 271003 -sizes 24,12000 -via client -short -daemons 5`.

| Seconds, and then CPU ms | Prefixes | 0.9.1 | 0.9.3 |
|---|---|---|---|
| Join | 24 | 4.12, 4.36, 4.44; 77, 69, 69 | 4.44, 4.44, 4.19; 62, 58, 54 |
| | 12,000 | 6.43, 6.37, 6.43; 226, 199, 203 | 6.39, 6.41, 6.46; 192, 170, 164 |
| Restart | 24 | 2.52, 2.61, 2.61; 59, 54, 59 | 2.60, 2.52, 2.60; 50, 53, 53 |
| | 12,000 | 2.62, 2.61, 2.61; 82, 85, 80 | 2.69, 2.61, 2.61; 71, 81, 78 |
