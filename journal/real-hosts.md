# Real hosts: where a one-core machine's time goes

The aim is 50 node processes on each of 1,000 one-core hosts, with every promise held. At first only 25 held. The hosts are virtual machines joined by tunnels; they differ up to twofold,
and each figure below is one run of `tessellate`. CPU is each process's own clock, read every few seconds, and `perf`. The core changed between runs, so only the first table compares the harness alone.

## The tunnel costs as much as the nodes

20 hosts of 50 nodes, 120 s, in percent of a core, the mean over the hosts:

| | Nodes | Attackers | Host process | Tunnel | Kernel threads | Steal | Busy at the end | Busiest 10 s | Steady |
|---|---|---|---|---|---|---|---|---|---|
| At first (964f42e) | 21 | 5.5 | 4.2 | 22 | 7 | 2 | 61 | 100 | Broke at 314 nodes |
| One attacker process, packed replies, priorities | 22 | 4.2 | 3.3 | 33 | 9 | 26 | 97 | 100 | Collapsed |
| The same, without `SCHED_BATCH` | 22 | 4.1 | 3.0 | 34 | 9 | 28 | 99 | 100 | Collapsed |
| And `--gather 50ms` | 18 | 4.0 | 8.3 | 11 | 7 | 0 | 46 | 75 | Held |
| `--gather 250ms` | 17 | 4.0 | 7.9 | 9 | 7 | 0 | 41 | 74 | Broke at 2, on a host being traced |
| And timer slack (86f64a1, with a core that pushes less) | 17 | 3.8 | 5.7 | 9 | 7 | 0 | 37 | 61 | Held |

Steal is not a neighbour's doing: it rises with the packets, so the hypervisor seems to charge its work on them to the machine. Most of the kernel threads' time is the machine's own memory monitor, which is not ours to stop.

A program that only sends datagrams showed what the tunnel charges for:

| 220-byte datagrams, each host sending to random others | 20 hosts | 100 hosts |
|---|---|---|
| None | 0.8% | 1.8% |
| 2,000 a second, 10 every 5 ms | 32% | 35% |
| 2,000 a second, 100 every 50 ms | 19% | 28% |
| The same, all hosts at the same instant | 19% | |
| 1,600 a second, in bursts to distinct hosts | | 27% |

Size made no difference (1,000 a second of 200 or 1,200 bytes: 39% and 38%). So a datagram costs about 160 µs, out and in: several times its signature. Bursts looked like the cure at 20 hosts, but most of that was the tunnel
merging what goes to one peer. What helps at any size is fewer datagrams.

## Gathering

With `--gather`, a node hands its packets for other hosts to its host process, which puts those for one host in one datagram. A lone packet goes straight to its node's socket. Nothing passes through a third host.
It is off by default, since it makes round trips longer and flatters a node's CPU figure.

At 2,200 packets a second, 250 ms leaves about 400 datagrams among 100 hosts, and about 1,500 among 1,000. Timing the wait from a datagram's first packet gives 13% fewer than a fixed round, by calculation.
**A small cluster therefore flatters a gathered run.** To stand in for 1,000 hosts on 100, a patched build kept ten datagrams open for each host, which gives the count and the waits of the large run, though not its colder links.

| 100 hosts of 50, `--gather 250ms` | Core | Mean busy: steady, cold start, heal | Slowest node | Slowest start | Verdict |
|---|---|---|---|---|---|
| 10 min | ebb25cf | 44%, 75%, 56% | 68/s | 50 s | Steady broke at 2 nodes of one host, in the cold start |
| Standing in for 1,000, 10 min | ed88a5f | 54%, 91%, 80% | 44/s | 81 s | 70 nodes slow and 51 late, in the cold start |
| Standing in for 1,000, 120 s | 4986f3b | 54%, 96% | 44/s | over 70 s | 86 slow and 1,058 late |
| 10 min | 5fe9ea0 | 42%, 88%, 63% | 76/s | 54 s | Steady broke at 6 nodes of one host, at 228 s |
| 10 min | 423db8a | 41%, 86%, 63% | 76/s | 54 s | Steady broke at 1 node, at 442 to 452 s |
| 70 nodes a host, 120 s | 423db8a | 55%, 97% | 38/s | over 70 s | 141 slow and 301 late |
| Standing in for 300, 120 s | 423db8a | 47%, 86% | 80/s | 58 s | Nothing broke |
| Standing in for 1,000, 120 s | 423db8a | 53%, 93% | 70/s | over 70 s | 33 slow and 13 late |
| The same with 40 nodes a host | 423db8a | 47%, 81% | 80/s | 50 s | Nothing broke |

Fairness and "verified" held in every 10-minute run, and 120 s is too short to judge fairness. No full run of 100 × 50 kept "steady" at every node: it forgives one late round, so a node that waits about half a second can break it.
At 228 s and at 452 s, every process of the host took 1.3 to 1.4 times as long over 5 s for the same packets, and steal rose. That points at the machine. Nodes stand last in line, so they absorb any shortfall.

The steady load fits, and so does the split. The cold start limits how many nodes a core carries: a joining node's honest lists each earn it a hundred hostile packets, and its first packets all cross hosts.
Plans are no burden: that of 50,000 nodes takes a host under a second, 190 MB, and 65 MB for its attackers.

After the faster join ([faster-joins.md](superseded/faster-joins.md), f6531d7) one more run of 100 × 50 had its median host peak at 82%, and a slowest start of 46 s. Three nodes were one round short in one window each, so a core still carries 30.

## 300 hosts, and why not 1,000

[The figures of the time](earlier-figures.md#real-hosts) have the runs. 300 × 40 started one node at 62 s: its median host peaked at 89%, where the stand-in for 1,000 had 81%.
So the stand-ins are optimistic by about ten nodes a host, the larger network's longer crawl being the likely cause. Other machines were also being taken out of that cluster during its cold start, which makes the tunnels
reconfigure. 300 × 30 held everything, with a peak of 62%. Nothing predicts a pass at 1,000 × 50, so it was not run. Real faults were applied at 100 hosts only.

## Overload feeds itself

A saturated host's nodes step late, round trips pass the first retry, and the retries keep it saturated. In the two collapsed runs above, the tunnel's packets rose from 2,000 to 5,500 a second, and stayed there.
The first run, with a dearer harness, had escaped that; its attackers were starved and lost packets, which may be why.

The first uplink did the same to itself. With the nodes 13 nice levels down, it got 14% of the core at 75 nodes; 78% of packets came late and 25% never. Now the nodes go down 19 when it carries their packets, and it hands each node its packets together.

## Smaller things

- **The Go runtime's monitor thread** woke 900 times a second in the host process. 2 ms of timer slack, which children inherit, took that process from 7.9% to 5.7%.
- **Fuller flood parcels.** With 16 KB for 1,254 bytes on every other host of one run, the attackers' peak fell from 9.3% to 7.6%, and the host's by 3 points. But the largest node grew by about 2.5 MiB, so parcels are 5 KB, and a node reads one batch at a time.
- **Not done:** packing the steady flood too. It would save about 5 points, but it would spare the victim work that a real flood causes.

## The judge's two false alarms

An overloaded run of 100 × 50 (178007b) had 50 samples "unverified" and two stale by up to a second. Neither was the product's fault.

- **Unverified.** At all 13 nodes, the first such peer was a fake. A fake sends a false answer ahead of its true one, which the node then ignores; the retry's answer can carry a new key; and the judge forgot an answered challenge after 5 s.
  40 nodes that were frozen for 1 to 6 s at a time, under `replay` and `rekey`, gave 122 unverified samples with that judge, and none with today's, which remembers for 30 s (9deb6d5).
- **Stale.** One fell inside a 3.6 s stall of its host's judging process, and the other 3 s after a stall of 4.5 s. The judge dates a round when it gets to it. Freezing that process on purpose did not reproduce this, so the cause is likely and not proven. A like case was [reproduced later](late-rounds.md).

Those stalls had been taken for the machines standing still. Since the host process outranks its children, no heartbeat has been over 0.12 s late in nine runs of 100 hosts, even on saturated ones, so it was probably waiting behind 53 equals.
Each host now reports its stalls, steal, drops and links, so that the next such question is answered by the report.

A third alarm, 240 nodes that "served in a deep cut", came from a real partition that was declared 15 s longer than it lasted.

## The rebuilt core

One run of 100 hosts with 50 daemons each, at 3208b2b, through real faults (`lab/sim/testdata/real-faults.toml`). No node passed a limit, where the old core had left four at 76 samples a second. Rounds that are read ahead
survive a busy second; a tenth of the clients did not read ahead, and held too.

The cold start is still the peak: 72% at the median host, and 100% at the worst, in the 10 s before 39 s. It has moved from the crawl to the first view. Every node gets its proof within seconds of the others,
and then makes 315 handshakes. A random wait would spread that, but a short one costs fairness under a stale floor, and a long one has no room: at 50,000 simulated nodes the slowest start is 51, 54 and 59 s of 60.

The full-size run was not made. No 1,000, 500 or 200 hosts could be had. From the figures above we expect its cold start to miss both the 85% and the 60 s. What to try first:

- Trace the slowest cold starts at 50,000. They took over 50 s from when the floor could be met, twice the median, and we do not know why.
- Draw the first view as the proof comes, and not after the wait for news. A prototype took a restart from 5.1 to 3.1 s ([slices.md](superseded/slices.md)), but the gate must then go back when news comes.
- A simulation of `tessellate` now takes 8 core-hours, twice what it did, which is why so few were run.

## Getting ready for 1,000 relaying hosts

The figures in this section are from loopback, on a machine that other work was loading.

**A lost host.** A relay that fails cut 3% of the paths of its row and column. That sounds small, but a newcomer in `tessellate` has one honest seed, and so one path. Now relaying hosts greet their neighbours
twice a second, inside datagrams that leave anyway. After 1.75 s of silence letters take the square's other corner, or go straight if that is silent too (8954e6e). Silence is counted in the host's own ticks, so its own stall condemns nobody.
This also lifts the ban on relaying with outside faults. 16 hosts of 6 nodes ran 200 s with one host stopped for 30 s and another killed: no promise broke, and the other hosts lost 0.0% of their packets.
A broken link between two live hosts is still not avoided, and a stopped relay passes on its last 2 s of letters when it wakes.

**Size.** One host of a 1,000-host plan takes 1 s and 220 MB to prepare, and its attackers 110 MB. Its part is 48 KB, of which 19 KB are not sightings, and takes 0.3 s to make. The 500 seeds are on 500 hosts.

**The harness's cost.** In the first 60 s of one relaying host of 50 nodes, by `perf`:

| | Share | Largest parts |
|---|---|---|
| Nodes | 67% | Verifying 22% of that, socket calls 17%, handling packets 11%, the stream 10%, page faults 4.5%, packages' initialisation 2.5% |
| Host process | 19% | The product's Go client a third, scheduling a fifth, the uplink an eighth, the judge 5% |
| Attackers | 14% | The kernel making a datagram for each flood packet 55%, curve arithmetic 10% |

Only the report's templates, which every node parsed for 0.6 ms, were cut. Signing the attackers' answers with one fixed nonce would save about 0.7% of the total, by the profile, and was not built.

## The new joining, on the 96 hosts that could be had

Three requests, for 20, 20 and 100 hosts, were refused. A fourth gave 20, and of 105 more that we asked for, 76 came. So 1,000 were not asked for, and **this core has still not run at full size**.
Every run that was made is below. All use `--gather 250ms --relay` and MTU 1,500.

**New memory is dear.** [host-cpu.md](host-cpu.md) saw page faults take 7% of a core once, and could not bring that back. It happens only in a machine's first run: writing 900 MB took 3.7 to 4.8 s the first time, and 0.7 to 2.0 s the second.
In the first run of 20 new hosts (50 nodes each, 70 s, 483130c, nothing broken), every other host did that just before the start. Their busiest 10 s averaged 59%, and the others' 69%. That is one run, of ten hosts a side.
All later runs use their memory first. It spares the nodes no work that a machine in service would give them, but the earlier runs did not do it, so their peaks do not compare with these.

| Hosts of 50 | Scenario, commit, seed | Mean and worst share | Oldest | Slowest node | Slowest start | Starved | Median host: run, busiest 10 s | Hosts over 85% | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 84 | `tessellate`, 483130c, 9101 | 10.0%, 11.6% | 28.0 s | 80/s | 46 s | 0 | 36%, 64% | **4**, the worst at 99% | All four held |
| 96 | `real-faults.toml`, 993ce3b, 9102 | 10.2%, 11.8% | 28.0 s | 80/s | 43 s | 0 | 32%, 58% | **3**, the worst at 91% | No limit passed; outside the promise |

The aim of 99% of hosts under 85% is missed already at this size. The mean host is 28, 42, 63 and 43% busy in the four 10 s from about 7 s on, 36% from then on, and 53% after the heal.
A node in the cold start sends 6,200 packets and gets 24,000 until it serves; one that later restarts with an empty disk sends 2,400 and gets 5,700. So the cold start's own crawl, and the flood that it earns, is what is left to cut.

The second run had 4,800 nodes, and its partition took the last ten hosts. Two hosts were paused from 100 to 140 s, one lost power from 170 to 193 s, one was destroyed at 230 s, and the partition lasted from 290 to 336 s.
When every node restarted at once, they served after 6.4 s at the median and 11.5 s at worst. Relaying went round the failed hosts; the median host lost 0.9% of its packets, the partition included.
As before, the destroyed host left attackers with 10.1% of the prefixes, so only "verified" is called held. That is built into the scenario: it starts at the promise's limit and then loses honest prefixes for good. It was not changed for this run.

**How many a core carries.** Five runs of `tessellate` (993ce3b, seed 9103), side by side on different hosts, one run each. The other three promises held in all.

| Nodes a core | Hosts | Median host: run, busiest 10 s | Hosts over 85% | Slowest start | Steady |
|---|---|---|---|---|---|
| 60 | 20 | 36%, 59% | 0 | 34 s | Held |
| 68 | 20 | 39%, 64% | 3 | 42 s | Held |
| 75 | 20 | 44%, 78% | 6 | 38 s | Broke at 4 nodes; the slowest, 70/s, after the heal |
| 85 | 15 | 46%, 81% | 5 | 36 s | Broke at 16 nodes; the slowest, 60/s, after the heal |
| 100 | 20 | 53%, 98% | 16 | 56 s | Broke at 79 nodes; the slowest, 28/s, in the cold start |

So a core carries 68 in a network of 1,360 nodes, with no slack on the slower machines; the goal of 100 is missed. Larger networks cost more: 4,200 nodes at 50 a core peaked as high as these 68.
At 75 and 85 it is the heal that breaks "steady", not the cold start. A likely reason is that the cold start's peak comes while many nodes do not yet serve, and so owe nothing.

## 994 hosts

This core ran at full size for the first time, twice. [Results](earlier-figures.md#real-hosts) has both runs. Fairness and verification held, and "steady" and "recovers" did not.

- **The cause is CPU.** The median host was 89% busy in its worst 10 s. At 4,200 nodes the previous release had been at 64%, so a large network costs much more than a small one at the same 50 to a core. Hosts 448 and 692 were over 80% busy for the whole of both runs, with 7 to 12% stolen, and have most of the worst failures.
- **165 nodes on the large side of the real partition refused.** That side had lost a tenth of the hosts, and relayed packets that passed through them. We think that these are the nodes of [silent-news.md](silent-news.md), whose mend came later, but did not check.
- **The first run's 40 suspects of starvation fell to at most 3** once a fifth of the hosts had settled them. The second run's 13 were not settled.
- Neither run has the last changes to the backoff, which made 600 nodes hold on four cores where 560 had broken.

Whole runs of `tessellate` on four cores, as the backoff changed. Each machine also ran db8106c, which held at 320, 360 and 400 (4 of 4), and broke at 440 (4 of 4), 480 and 520.

| Commit | Held | Broke "steady" |
|---|---|---|
| 98d0f9e | | 600, 660 twice, 720, 780, 840 |
| 22d4827 | 520 twice, 600 | 560 twice, 600 |
| 78a4940 | 560 three times, 600 three times | |
| 86ae4a9 | 600 twice, 660 twice | 600 (167 nodes), 660 (one node), both at the end of the cold start |

Over a whole run a node's CPU for a sample fell only from about 47 µs to 41. Most of the gain is in the peaks.
