# What limits a full core

## Problem

[32 cores carried 1,575 voters](capacity.md), and at 1,700 nearly all were slow, some at a tenth of their rounds. Since 0.9.0 a launch of 100 voters on two cores had got dearer, and broke Steady. On 16 real hosts of 100 samplers, a launch fed on itself on the two slowest.

We ran `tessellate` and `voting`, cut to 60 to 180 s, on four cores of a shared virtual machine (Xeon, Ice Lake, 2.8 GHz, Linux 7.3). We read each kind of process's CPU time every 2 s, and profiled whole cores with `perf record -e cpu-clock`. The other 28 cores were busy, and a core's speed varied by a fifth within minutes. **So only runs side by side compare,** and most cells are one run. Other changes landed between the sections.

## The launch of voters

`perf` made a bisection needless. In the busiest 10 s, X25519 took 29% of both cores. A voter offered a key only once it served. So a seat of its first view was signed, then agreed for by its first query, and agreed for again 21 s later, since a query's key is not kept. The second of those fell in the seconds in which all begin to poll, where nothing paces it.

A voter now offers from its first draw (f465128e). The agreements then come at the pace of the start, which slows on a full host.

| 126 voters on two cores, seed 911 | Busiest 10 s | Slow nodes | The worst, in samples a second |
|---|---|---|---|
| Before | 99% | 125 | 18 |
| From the first draw | 90% | 0 | 80 |

Samplers agreed keys too, from their 500th challenge on, which in a small network is just after the launch. That was 24% of a core of 180. Hash chains have replaced it.

## Voters: skipping polls frees little

A voter that refuses still costs three quarters of one that polls: it wakes, reads the flood and draws. But a wait of 31 ms for the core took a node down to one poll a second. So at 100 a core the nodes made 45% of their polls, and the cores stayed full.

| Design | Voters on two cores | Slow nodes | Samples a second: median; worst 5%; worst | Votes in time |
|---|---|---|---|---|
| Before | 156 | 152 | 58; 48; 36 | 96.8% |
| **Under four polls a second only after a step that is 400 ms late, and never under 48 queries** | 156 | **9** | 80; 76; 24 | 96.7% |
| Before | 180 | All | 44; 32; 24 | 93.8% |
| The same rule | 180 | All | 64; 42; 14 | 85.9% |
| Before | 200 | All | 36; 28; 2 | 91.4% |
| Never under four polls a second | 200 | All | 36; 12; 2 | **70%**, and attackers had 12.5% of them |

The last row is the twin of capacity.md. It collapses, so the ration stays. The shipped rule (f1fff49e) has 250 ms, which is one interval. Among 160, with a kill and a split, it left 7 nodes slow outside the split's first 10 s, for 129. Its price is the fourth row: far past the limit more polls are made, and each gets fewer votes. We first also owed a poll of any size every 400 ms. With twelve callers of 200 peers a schedule then got no event for 5.8 s, so that stays at one a second.

**The worst node is always one under the flood of polls.** It needs five to ten times the CPU of the others, and a full core gives it only its share. Half of its time goes to agreements for the flood's fresh shares.

| Tried for those | The flooded nodes' part of the daemons' CPU | The worst node |
|---|---|---|
| Answer no unsure query for half a second after a late step | 22%, for 28% | 42, for 46 |
| No query with a share is sure | 8%, for 12% | 24, for 24 |
| Both | 6% | 12 |

Neither helps the victim, which must still read 8,000 packets a second, and the second costs honest callers of 0.8 their claim. So neither was kept.

## Samplers: only the calls break

With 150 on a core that stayed full for 45 s, the slow nodes were exactly the tenth whose client calls `Sample`. No stream lost a round. A daemon that has just run a step of 4 ms must let each of 150 others run as long, so a call waited up to 1.7 s, and the next call waits for it.

Since 6.12, Linux lets a process ask for a shorter time slice. It then runs sooner when it wakes, and gets no more in all.

| 165 on one core, launch; seeds 943 and 944 | Slow nodes | The worst | Slowest 1% of calls, ms |
|---|---|---|---|
| Before | 13, 17 | 54, 22 | 1,049, 1,442 |
| **A daemon that is called asks for 0.1 ms** (cf35a080) | 4 | 74 | 721 |
| It also sleeps after each 0.5 ms of reading | 3 | 76 | 524 |
| That sleep alone | 14 | 62 | 721 |
| Every daemon asks | 41 | 46 | 852 |
| Every daemon asks, and the called ones sleep | 19, 7 | 44, 64 | 786, 655 |

The sleep adds little, and would cost a wake-up for each piece. **The gain needs neighbours that can wait:** if all daemons of a host are called, it is the fifth row. We did not measure it beside an application that is not a daemon.

## The launch that feeds on itself

Four one-core hosts of 120 samplers, with `--gather 250ms --relay` and a fifth or a quarter of each core stolen, show what the real hosts did. A host either empties its run queue within 20 s of serving, or stays full.

| A node's challenges a second, once it serves | With room | On a host that stays full |
|---|---|---|
| For the standing seats | 20 | 20 |
| For further seats | 7 to 9 | 12 to 14 |
| Soundings | 0 | 1 to 5 |
| For a prefix's next host, since the first is late | 2 | 9 |
| Repeats | 5 | 9 |
| Of all those, long ones | 12 | 21 |

| Tried, one host each | What it did | |
|---|---|---|
| L: count a step's overrun as lateness, and not only its start | `Spare` fell from 17% to 7 to 15% | No change in load |
| R, Q: while starved, no repeat before 2.5 s | Repeats fell from 7 to 4 | Two nodes then took a theft for a cut |
| S: repeats stay short but for the last | Long challenges fell from 20 to 16 | Nothing among 12,000 prefixes, where a start meets only strangers |
| K: the next host waits a second longer while starved | Nothing that we could see | |

With L, R, Q and S one host got clear where the three others did not. In a second run, with the cores swapped, none did. Two cores differ by more than these gain, so none was kept. 1a3f1c83 has them as switches, with the voters' losers and the sleep.

## The lab's part

These gains are the harness's, and 0.8.2 gets them too.

| Change | Before | After |
|---|---|---|
| Attackers keep each fake's responder (3014e264). They had derived its keys for every vote | 7.6% of the cores, of their 18 | None to be seen |
| A slow call's daemon is looked at with a third of the system calls, and less often after 0.4 s (59ff1709, 3c8661f5). On a full core every call is slow, so this was a loop | The lab's process took 22% | 12 to 14% |
| Nodes that stand back get 20 ms of timer slack (2da2a811). Go's monitor thread wakes while its process waits for the core: another loop | 1.6 and 4.2% | 0.9 and 0.7% |

No attacker sends less or later. `bench/capacity` could not drive 0.8.2 any more, since a counter had been added to the shared memory. It now builds that file of today's into the old daemon.

## Theft

Four one-core hosts had 100 samplers each, which kept them about half busy (b3539764, seed 971). Tests ran on the same cores in the first 100 s.

| Stolen | Rounds lost, in each theft | Nodes that said `catching_up`; `cut_off` |
|---|---|---|
| 80% for 3 s | 2, 2, 4, 2, 0, 0, 0, 2, at one or two nodes each | 0; 0 |
| 80% for 10 s | 2,532 and 962 | 38 and 12; **0** |
| 90% for 10 s | 6,344 | 78; **11** |

So the aim of losing no round in 3 s is missed, by 12 rounds of some 30,000. We did not trace whose they were: a stream that has just begun has no stock, and a greedy one loses ten rounds where another loses one. The lab's clients and attackers outrank the daemons, and take nearly all of the fifth that is left.

In the last row a quarter of the network was on the stolen core, and so was really silent. We did not tell that part from the node's own waits.

## A cut is noticed late

**This is a regression from 0.8.2, and was [mended later](bugs/closed/starved-node-notices-late.md).** With 198 samplers on a full core, eight served rounds over 20 s after a split in halves, and with 180 one did. To stage it, 110 share a core, of which 60% is stolen from 4 s before the split.

| Daemon | Runs | Seconds until it refuses: median; last | Nodes over the limit of 20 s |
|---|---|---|---|
| 0.8.2 | 2 | 10; 16 | 0, 0 |
| Today's, without [the rule for stalls](bugs/closed/k52-stolen-core.md#the-rest) | 4 | 13 to 19; 23 to 29 | 3, 11, 14, 27 |
| With it, after 2 s | 2 | 15 to 20; 28 | 17, 28 |
| **With it, after 4 s** | 6 | 13 to 21; 25 to 31 | 1, 13, 18, 19, 32, 47 |
| With all soundings, whatever the load | 2 | 17 to 18; 28 | 41, 42 |

Attackers had 10.7 to 11.3% of the samples meanwhile, and 10.6 to 10.7% with 0.8.2. Some refusals also said `catching_up` for `cut_off`. By reading, late answers make the gate wait 6 s for each try, and call its soundings off. That was not shown, and we did not run 0.9.1. No test has this case yet.

## Where it stands

These runs have the kill, the split and the heal of `bench/capacity`. The first three had the machine's other cores mostly idle, and the rest shared it with the whole test suite or other runs. None is of 32 cores.

| Daemons a core | Code | Result | The worst, in samples a second |
|---|---|---|---|
| 150 and 165 samplers | f2dc3865 | Held | 80 |
| 75 voters, on two cores | f2dc3865 | Held, at 89% in the busiest 10 s | 80 |
| 180 samplers, twice | b3539764 | **Broke:** 17 and 20 slow, 8 and 15 starts of over 60 s | 36, 36 |
| 180 samplers | 0.8.2 | Broke: 55 slow, 15 such starts | 26 |
| 198 samplers | b3539764 | Broke: 28 slow, 20 such starts | **26** |
| 63 voters, on two cores | b3539764 | **Broke** from 130 s on: 57 slow. The flooded nodes took 30% of the daemons' CPU | 64 |
| 88 voters, on two cores | b3539764 | Broke: nearly all slow, most of them from 130 s on. The median had 66 | **30**, and three more under 40 |

So on this processor a core carries about 165 samplers, and 63 to 75 voters. A tenth past that, the worst node has a little under half of its rounds. The last two rows ran side by side and broke at the same time, 12 s after the heal. We did not tell that from a slow spell of the machine.

| 165 samplers on one core | Half served | 90% | The last | Computing | Kernel | Waiting for the core | Asleep | CPU a node |
|---|---|---|---|---|---|---|---|---|
| Cold start, from when the floor is met | 24.7 s | 27.1 | 32.4 | 0.33% | 0.11% | 40% | 60% | 104 ms |
| Heal | 11.1 s | 15.6 | 18.3 | 0.31% | 0.10% | 23% | 76% | 45 ms |

The daemons' own work is so 17 s of the core in the cold start, and 7.4 s in the heal. With the lab's quarter, those phases take 1.2 and 1.6 times what this core allows. The waiting is the other daemons' work, so only less work makes them shorter.

## What stands in the way

- **The first view's signatures.** In a launch of samplers, checking them is 14% of the core, or a quarter of the daemons' time. Reading the flood from the kernel is 6%, and the attackers and clients take 23%.
- **Rounds that are held open.** A client of `WhenDue` that reads 1.5 s ahead makes its node draw 29 seats a second, where a caller draws 21. The difference of a whole tenure, 170 draws, is owed just when it begins to serve. If the rounds that it holds counted on each other, as [the stock's](stock.md) and a schedule's polls do, a quarter of all handshakes would go. A dropped round would then have to mark those behind it. This was not built, and is the best next step.
- **A stream can't be drawn earlier.** A peer is dealt with 3.5 s left, and a bunch takes up to 0.5 s off the lead of 3. A daemon that gets no turn for 2.75 s loses a round.
- **A flooded voter on a full core** can't read its packets. Only a filter in the kernel, or a larger share of the core, would help.
- **A daemon with a quarter of the CPU that it needs finishes no step,** since the flood comes faster than it reads. After 8 s it proves its reach again, at twice the usual cost.

## Beside 0.8.2, on 32 cores

`bench/capacity`, with one lab for both, in three alternating runs of 9d205b9b and cfd3ac83 on a fresh machine. Each run had 2,000 voters on all cores, and then the other cases together. A cell has the promises that broke, and the slowest node's samples a second. The hypervisor's theft varied so much that **only the third pair is a fair one.**

| | 0.8.2: first | Second | Third | Now: first | Second | Third |
|---|---|---|---|---|---|---|
| Stolen among the 2,000 voters; among 180 samplers | 19%; 12% | 5%; 2% | 0 | 24%; 4% | 10%; 0 | 0 |
| 2,000 voters on 32 cores | Both, 0 | Both, 0 | Steady, 4 | Steady, 0 | Steady, 4 | Steady, 66 |
| Their slow nodes | 2,072 | 2,094 | 2,056 | 2,067 | 2,041 | **66** |
| Their typical poll; slowest 1%, in s | 1.8; 6.3 | 1.3; 3.9 | 0.7; 1.7 | 1.2; 4.7 | 0.8; 2.0 | 0.7; 0.9 |
| 1,650 voters on 24 cores | Both, 0 | Steady, 0 | Steady, 12 | Both, 0 | Steady, 66 | Steady, 66 |
| 180 samplers on a core | Both, 0 | Steady, 0 | Steady, 48 | Both, 0 | Steady, 80 | **None, 80** |
| 200 | Both and independence, 0 | Both, 0 | Steady, 30 | Both, 0 | Steady, 76 | **None, 80** |
| 250 | Both, 0 | Both, 0 | Both, 0 | Both, 0 | Steady, 76 | Both, 62 |
| 275 | Both, 0 | Both, 0 | Both, 0 | Both and independence, 0 | Both, 68 | Both, 26 |

*Both* is Steady and Recovers. **No size held in three runs of three.** On cores that are not robbed, a tenth past the limit now costs the slowest node under a fifth of its rounds, where 0.8.2's lost 62 to 85%. The first run of samplers broke with only 4% stolen, when all the machine's cores were slow, and we did not trace that.

### Again, on a quiet host

**180 samplers on a core held in three runs of three, twice. 2,000 voters on 32 cores broke Steady in each, though no node fell under 68 samples a second.** The goals of 250 and 3,200 are missed.

9d205b9b and draft 24 ran the same cases in turn. Nothing was stolen, but for 54% in 0.8.2's first run of 2,000 voters, which says nothing of that release. The script draws its seeds, and we did not keep them. A cell has the slow nodes and the slowest one's samples a second, and *R* if Recovers broke too.

| | 0.8.2: first | Second | Third | draft 24: first | Second | Third |
|---|---|---|---|---|---|---|
| 2,000 voters on 32 cores | 1,060; 0; R | 2,051; 0 | 2,057; 0 | **132; 68** | **47; 72** | **77; 72** |
| Their typical poll; slowest 1%, in s | 7.9; 21 | 0.7; 1.6 | 0.7; 1.7 | 0.7; 0.9 | 0.7; 0.9 | 0.6; 0.9 |
| 1,650 voters on 24 cores, a tenth more | 1,697; 0 | 1,691; 0 | 1,702; 2 | 211; 58 | 240; 62 | 445; 54 |
| 180 samplers on a core | 59; 42 | 20; 58 | 26; 52 | None | None | None |
| 200 | 56; 40; R | 45; 48 | 53; 44; R | 3; 74 | 3; 74 | 18; 42 |
| 250 | 208; 0; R | 142; 0; R | 190; 0; R | 19; 44; R | 21; 64 | 20; 44; R |
| 275 | 257; 0; R | 269; 0; R | 263; 0; R | 72; 20; R | 47; 34; R | 75; 28; R |

A node then began to [read lists more slowly on a full host](where-the-time-goes.md#before-the-run-a-launch-is-four-times-as-loud). So the samplers ran again at draft 12, on another machine, which ran less beside them, and on which both releases took a tenth less CPU. The voters did not.

| | 0.8.2: first | Second | Third | draft 12: first | Second | Third |
|---|---|---|---|---|---|---|
| 180 samplers on a core | 30; 48 | 24; 52 | 21; 54 | None | None | None |
| 198 | 69; 38 | 35; 46 | 45; 36 | None | 2; 74 | None |

A tenth past 180 samplers, every node kept over half of its rounds, though once only just. The voters' limit lies under 2,000, and we did not look for it. At a tenth over 2,000 they too kept over half.

**Why 2,000 voters miss.** The daemons take 54 to 57% of the cores over a run, and the lab 14%. But the load peaks at 92 to 95% some 45 s in, when all begin to poll. The slow spells lay between 45 s and the end, so the kill and the heal probably have a part too. These runs were not profiled. On two cores, the peak was [agreements](#the-launch-of-voters), and the slowest nodes were [those under the flood of polls](#voters-skipping-polls-frees-little). These designs were built for it:

| Built | Slow nodes, on two cores | Fate |
|---|---|---|
| Offering keys from the first draw | 0 of 126, for 125 | Kept |
| Skipping polls only after a late step | 9 of 156, for 152 | Kept |
| Never under four polls a second | All of 200, and 70% of the votes for 91% | Lost |
| Two rules that shed a flood's agreements | The worst node got no more | Lost |
