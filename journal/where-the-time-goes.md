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
