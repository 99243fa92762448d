# Where the time goes in the main job

The main job is `tessellate`: 50,000 nodes start together under attack, take 80 samples a second each, restart, and heal after a split.

## The question for 16 hosts

This section was written before the run.

**Does a real one-core host carry 100 daemons with room to spare, and where does its time go?** That decides whether 50,000 daemons need 500 hosts or 1,000. One machine of 32 cores has shown what a core carries on loopback. It can't show the tunnel, the hypervisor's theft and the slower processors, which [broke Steady at 100 a host](full-size-on-hosts.md#the-question-for-1000-hosts) in all three earlier runs. Sixteen is the fewest that relay along rows and columns as the large run will.

The run is `host tessellate --nodes 1600 --seed 830201 --gather 250ms --relay`, with MTU 1,500 and the two preparations in the lab's manual. It should take 14 minutes, or 4 core-hours. *Room to spare* means that every promise holds on sound hosts, and that the median host's busiest 10 s stay under 75%, since a larger network's starts are dearer.

## The answer: no room

The run was of 82a74b80, and took 3.2 core-hours. All 16 hosts were sound. **The median host was 60% busy over the run, but 98% in its busiest 10 s, and Steady and Recovers broke on the slower ones.**

| Seconds to serve | Nodes | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Cold start | 1,588 | 20.6 | 26.3 | 80.9 | 54.6 |
| Restart with a good disk | 8 | 4.5 | 5.5 | 5.5 | 0 |
| Heal | 1,594 | 7.6 | 13.0 | 25.1 | 12.1 |
| Later join | 398 | 8.9 | 14.1 | 64.4 | 50.3 |

| Until serving | Computing | Kernel | Wait for a core | Disk | Asleep | Host busy | CPU | Packets in |
|---|---|---|---|---|---|---|---|---|
| Cold start, up to 90% | 0.42% | 0.15% | 21% | 0 | 79% | 83% | 116 ms | 10,300 |
| Its last three | 0.50% | 0.14% | 42 to 57% | 0 | 42 to 58% | 94% | 490 ms | 29,500 |
| Heal, up to 90% | 0.44% | 0.09% | 40% | 0 | 60% | 88% | 44 ms | 5,100 |
| Later join, up to 90% | 0.71% | 0.24% | 9% | 0 | 90% | 65% | 90 ms | 3,300 |

**The last were last because overload fed on itself.** All 21 nodes that took over 60 s were on three hosts. They stood in the run queue for half of the time, and yet used four times the CPU of the others. Eight more stopped after they had begun to serve. The cut's first 5 s and the heal each filled the core too.

### Three unverified samples

One of those starved nodes was judged to have returned an honest peer without a handshake. We read the whole path for a torn or stale seat, and found none. Then 680 daemons on four overloaded cores showed the judge's gap. Each wait of a request counts from its actual try, so a starved node keeps a request open for over 30 s, by when the judge has forgotten it. The node rightly takes no proof from the late answer, but it keeps the key. The judge then knew no key for the next short answer. That happened 27 times, each after such a forgotten challenge, though none of those peers was sampled. So that this caused the three is inferred. The judge now learns the key from a late answer too.

## The same question, after the redesigns

This section too was written before its run. Since the first, the gate has become [one test with one budget](laps.md), learning has lost its second mode, and samplers agree no keys. Each was meant to make a start, a cut or a heal cheaper. **Do 16 hosts now carry 100 daemons each with room to spare?** The run is the same, with the seed 830202.

## The answer: still no room

The run was of a0e39f95, and took 3.2 core-hours. These hosts were robbed more, with 6% stolen for 1%, and 13 were sound. **The feedback is gone, and no node stopped. But the slowest host was simply full for 170 s, and 7 of its nodes took 60 to 75 s.** Steady broke only on two hosts that were not sound. Fair and Verified held. So 50,000 daemons need 1,000 such hosts.

| Seconds to serve | Nodes | Half | 90% | Last | Long tail | Limit |
|---|---|---|---|---|---|---|
| Cold start | 1,585 | 24.7 | 31.7 | 63.7 | 32.0 | 19 for all |
| Restart with a good disk | 8 | 6.4 | 7.1 | 7.1 | 0 | 1.5 |
| Heal | 1,592 | 7.0 | 12.9 | 24.3 | 11.4 | 5.6 for all |
| Later join | 393 | 10.9 | 19.0 | 45.8 | 26.8 | 4.5 |

**How the limits are counted.** A lone start is bound by round trips, by [an earlier study's arithmetic](quick-joins.md). When all of a host's 100 daemons start together, its one core is the limit. They take 136 ms each in a cold start, and 39 in a heal. Attackers, clients, the tunnel and theft leave them at most 70% of a core, by the table of cores below. That gives 19 s and 5.6 s. The 90% are at 1.7 and 2.3 times that, though a cold start's seconds leave out the work that is done before the floor can be met.

| Until serving | Computing | Kernel | Wait for a core | Disk | Asleep, for peers | Host busy | CPU | Packets in |
|---|---|---|---|---|---|---|---|---|
| Cold start, up to 90% | 0.41% | 0.13% | 36% | 0 | 63% | 91% | 136 ms | 20,600 |
| Its slower tenth | 0.39% | 0.14% | 80% | 0 | 20% | 98% | 199 ms | 24,600 |
| Restart, up to 90% | 1.29% | 0.45% | 8% | 0 | 90% | 58% | 107 ms | 4,100 |
| Heal, up to 90% | 0.40% | 0.09% | 38% | 0 | 61% | 85% | 39 ms | 3,300 |
| Later join, up to 90% | 0.74% | 0.25% | 15% | 0.1% | 84% | 66% | 115 ms | 5,900 |

| Milliseconds | Typical | Slowest 1% | 0.1% |
|---|---|---|---|
| A call of `Sample`; in faults | 0.5; 0.5 | 21; 18 | 115; 98 |
| Lateness of a streamed round; in faults | 1.3; 1.3 | 21; 18 | 98; 66 |

| The 16 cores, over the run | Daemons | Attackers | Clients and judge | Stolen | Tunnel and others | Idle |
|---|---|---|---|---|---|---|
| First run | 33% | 9% | 9% | 1% | 8% | 40% |
| Second run | 29% | 8% | 9% | 6% | 7% | 41% |

**The last were last for a slower machine.** The three slowest of the cold start were all on one host, which was 85% busy over the run where the median was 55%. They stood in the run queue for 96 to 99% of their time. In a heal the slower tenth were on all hosts, and 11% of them had a poor link, as 2% of all nodes do.

**What stands in the way.** Starting together, machines are busy, so only less work for each helps. A start now gets twice the packets that it did in the first run, since it [reads each sector that has grown again](quick-joins.md), which ended a bias, and each honest list earns it a hundred hostile packets. A lone start mostly waits for peers. Of all the time that is neither idle nor stolen, nearly half is the lab's and the tunnel's.

**This is not the full size.** One large run can be made, and it is kept for the final protocol.

## The question for 1,000 hosts

This section was written before the run.

**Do 50,000 real daemons of the final protocol keep every promise under `tessellate`, and where does their time go?** One machine carries at most 6,400, and the simulator charges no time for work. Three things need the size:

- A start reads the lists of 12,000 prefixes twice, and each list earns it a hundred hostile packets. All of a host's daemons do so at once. The hosts above had 400 prefixes to learn.
- The seeds answer 50,000 first calls from real sockets.
- Steady has broken in every large run, where a hypervisor took half of a core for seconds. Streams are now drawn further ahead. Only 600,000 host-seconds have enough such thefts to show whether that cures it.

Both rehearsals found no room for 100 daemons on a core, so the smallest cluster is 1,000 one-core hosts with 50 each. There is one run: `host tessellate --seed 941050 --gather 250ms --relay`, with MTU 1,500, the daemon's defaults, and the two preparations in the lab's manual. It should take 29 minutes, or 480 core-hours. If fewer hosts are offered, they carry 50 daemons each.

Fair, Verified and Recovers must hold on every host, and Steady on every sound one. [The rule for a sound host](full-size-on-hosts.md#the-question-for-1000-hosts) is unchanged: under a tenth stolen over the run, and no stall of 0.25 s.

### Before the run: a launch is four times as loud

The simulation of 50,000 nodes (seed 941001) came first. **A launching node now gets 82,000 packets until it serves, where 0.8.2's got 22,000.** It [reads each sector again](reading-twice.md) for as long as the network grows, which takes 416 pulls, and each honest packet earns it a hundred hostile ones. A split also passes for a crowd that has left, so every node reads 188 lists in the 15 s around the heal, just when it must serve again. Both have a fixed rate, whatever the host can do.

One machine can't hold 12,000 prefixes of daemons. So 1,350 daemons in 1,300 prefixes were built to ask 16 keepers in each of 5 sectors, which gives the full size's 80 pulls a reading. They launched under every lie and the full flood, once for each cell.

| Daemons on a core | Rate of lists | Seconds to serve: half; 90%; last | Over 60 s | CPU until serving |
|---|---|---|---|---|
| 75 | Fixed | 23.4; 24.6; 27.3 | 0 | 223 ms |
| | By the host's room | 24.3; 25.9; 30.5 | 0 | 226 ms |
| 135 | Fixed | 45.4; 56.3; 67.2 | **398** | 271 ms |
| | By the host's room | 36.9; 41.6; 56.2 | **19** | 210 ms |

"Over 60 s" counts from a node's own start, as the judge does. So lists now go by the same sign of a full core as soundings do, down to a third of their rate. That costs a second on a busy host, and spares an overloaded one the readings that would be out of date anyway. The renewal's share of the gain was not measured, since it needs 12,000 full prefixes.

A second reader found two costs on a host that stays full. A renewal among 12,000 prefixes then ends after 117 of its 188 lists, and the next comes 2 minutes later. And two readings take 24 of the 30 s that a first view waits, so more nodes may start by the floor alone. A tester tried that with 40 and 60 joins at once on a robbed core. The first 10 s were 10.23 ± 0.21% hostile, for 9.81 ± 0.17 before. In the launch on real hosts below they were 9.87%.

We weighed holding the first reading until the node's own sector has stopped growing. By arithmetic that saves a third of a launch's lists. It changes when first views are drawn, and there was no time to measure their bias again, so it was not built.

## 1,000 were refused again: the question for 500

This section too was written before its run. Our one request was answered that no more than 500 hosts are available. **So 50,000 real daemons do not run in this release either.** We did not ask for the same cores as 500 larger hosts, and the rehearsals show that 100 daemons on a core break Recovers.

**Do 25,000 real daemons keep every promise, and where does their time go?** The run is of draft 23, with `--nodes 25000` and all else as above. It has the size and the kind of hosts of [0.7's run](full-size-on-hosts.md#the-answer-steady-broke), so the two can be compared. It should take 20 minutes, or 165 core-hours.

## The answer: three promises held, and Steady broke

The run took 20 minutes and 162 core-hours. All 500 hosts reported. **Fair, Verified and Recovers held on every host. 1,190 nodes fell under 80 samples a second, 37 of them on sound hosts, so the must is missed.**

| | Now | 0.7, on the same number of hosts |
|---|---|---|
| Fair: mean; worst node | 10.0; 11.7% | 10.1; 11.8% |
| Verified: oldest sample | 29.7 s | 28.6 s |
| Recovers: slowest start; longest wait to be sampled | 48.8 s; 41 s | 46.7 s; 51 s |
| Steady: slow nodes; their hosts; the slowest's samples a second | **1,190; 45; 48** | **159; 9; 64** |
| Sound hosts; slow nodes on them | 435; **37** | 481; **7** |
| Seconds in which a host had over half of its core stolen | 1,115 | 264 |
| The median host: whole run; busiest 10 s | 36%; **78%** | 31%; 58% |
| The last node stops after the split | 14.9 s | |

### The table

**This is half of the full size, which is the largest that we were given.** A cold start is counted from when the floor could be met, which was at 19 s.

| Seconds to serve | Nodes | Half | 90% | Last | Long tail | Limit | 90% over the limit | 0.7's half |
|---|---|---|---|---|---|---|---|---|
| Cold start | 24,823 | 24.4 | 26.6 | 37.4 | 10.7 | 15.6 | 1.7 | |
| Restart with a good disk | 122 | 4.2 | 4.8 | 8.7 | 3.9 | 1.5 | 3.2 | 10.0 |
| Heal | 24,916 | 6.6 | 8.7 | 27.8 | 19.2 | 3.6 | 2.4 | 9.2 |
| Later join | 6,240 | 11.0 | 14.1 | 36.0 | 21.9 | 4.5 | 3.1 | 17.3 |

**How the limits are counted.** A lone join or restart is bound by [round trips](quick-joins.md). A launch can't be read whole before its last node has started, at 30 s, and then needs a lone join: 34.5 s, or 15.6 after the floor. Its work would fit in less, since 50 daemons of 181 ms take 11.5 s of the 79% of a core that the lab, the tunnel and theft leave. A heal is bound by its work: 50 times 57 ms in that 79%.

| Until serving | Computing | Kernel, which is sending | Wait for a core | Disk | Asleep, for peers | Host busy | CPU | Packets in |
|---|---|---|---|---|---|---|---|---|
| Cold start, up to 90% | 0.62% | 0.17% | 5% | 0 | 94% | 62% | 181 ms | 51,600 |
| Restart, up to 90% | 1.40% | 0.53% | 2% | 0 | 96% | 37% | 81 ms | 2,400 |
| Heal, up to 90% | 0.78% | 0.11% | 18% | 0 | 81% | 74% | 57 ms | 12,700 |
| Later join, up to 90% | 0.99% | 0.22% | 2% | 0 | 97% | 39% | 134 ms | 16,100 |

| Milliseconds | Count | Typical | Slowest 1% | 0.1% |
|---|---|---|---|---|
| A call of `Sample` | 3.8 million | 0.3 | 4.6 | 18 |
| In faults | 1.4 million | 0.3 | 5.1 | 23 |
| Lateness of a streamed round | 34 million | 1.3 | 7.2 | 45 |
| In faults | 13 million | 1.3 | 7.7 | 57 |

Over the run the daemons had 16% of the 500 cores, the attackers 4%, the clients and the judge 5%, the tunnel and others 8%, and theft 4%. The other 63% were idle.

**Why the last were last.** In the cold start it was a slower machine: the last three were all on one host, which had 42% of its core stolen, and they stood in the run queue for up to half of their time. In heals and joins it was a poor link. The last three of each had one, as did 10 and 18% of the slower tenth, against 2% of the rest.

### Who was slow

**No node was slow on the 425 hosts that had under a tenth stolen and never stood still for 0.25 s.** That count goes by a pulse of 25 ms. The rule for a sound host was fixed before the run, and goes by a pulse of 250 ms, which misses some short standstills. Ten hosts passed it though they had stood still for 0.26 to 0.36 s, and all 37 nodes were on those.

A standstill holds up the whole machine, the application included. `WhenDue` drops a round whose reader is over 250 ms late, so that an application never gets rounds in a bunch. One standstill can so cost each of a host's 50 nodes a round, and one round short in 10 s is 78 samples a second. Clients missed 5,952 of 47 million streamed rounds in that way, on 55 hosts. Drawing further ahead can't help there, since the round was waiting in the client. Of the time of the 2,310 calls that took over 100 ms, 95% was in the clients' own process.

These hosts were robbed four times as often as 0.7's, which may explain seven times the slow nodes. One run can't show that it does.

### What stands in the way

- **Steady:** a machine that stands still for longer than a round. Only handing over late rounds would hide that, and [we still hold that to be wrong](full-size-on-hosts.md#who-was-slow) for a consensus client.
- **Joins and restarts** sleep for 96% of their time, so only fewer round trips in a row would help. They are 2.5 and 1.2 s slower here than in the simulator, which has no tunnel and no wait for a core.
- **A heal** is the busiest time of half of the hosts. A split passes for a crowd that has left, so each node reads a renewal's lists just as it proves its reach: 188 among 50,000 simulated nodes. Ending a renewal when the silent prefixes answer again is the next thing to try. It must not cut short the search after a real crowd.
- **At 50,000** a launch and a heal cost about half as much again, by the simulator's packets. The median host's busiest 10 s would then be full, so we do not expect these hosts to carry 50 daemons each at that size.
