# Hundreds of real hosts, with exact sightings

## A second reader's look at the handover

[The handover of sightings](slow-calls.md#no-more-suspects) had run on 16 hosts only. A run on 1,000 can be made once, so we tried to break it first.

| Fault | Mend |
|---|---|
| Every host dialled every other: 999,000 connections in two minutes, 94% of them on paths that the run had not used. Among hundreds of hosts the tunnels open such a path on demand, which can take seconds. A host that delivers nothing has a part of 1.2 MB | Sightings go along a row, a column and a row again, on the 62 paths that relaying keeps open. This is by arithmetic: the old way was never tried at that size |
| A part was saved before the handover too. Copied early, or left by a host that died, it passed for whole, while the others had given up what they saw of its nodes. Those could seem to starve | It is saved once, afterwards |

Our first mend kept the relay's short last row. With five of 1,000 hosts lost, a host of that row then kept the sightings of 25 others, in three trials of five. Now the hosts that are left over join the row before, and none keeps more than five's.
The price of relaying is that a host which dies in the handover takes others' sightings with it. It is then missing, and the report already calls the waits upper bounds.

280 hosts on loopback, with two gone, lost and invented no sighting. 1,000 made-up parts of `tessellate`, with the sightings that pack worst, took at most 39 KB each, and `report` merged them in 3.6 s and 0.5 GiB.

## Real faults, on 16 hosts

**Do Steady and Recovers hold while real hosts are paused, lose power, are destroyed and are cut off?** The last such run had no verdict on them, since it destroyed a seed. One machine can't drop a disk's unsynced writes or lose a kernel.
Of sixteen, one can be lost with the attackers under a tenth. The run also rehearses the scripts and options of the large one.

**Every promise held,** in the one run that was made: `host real-faults-16.toml --seed 520401 --gather 250ms --relay` at 957c4263, with MTU 1,500. It took 3.2 core-hours.

| | |
|---|---|
| Hostile: attackers' prefixes; mean; worst node | 9.5; 9.5; 11.2% |
| Oldest sample; slowest node; longest unsampled | 28.5 s; 80 a second; 18 s |
| Slowest to serve: cold start; after a pause of 40 s; after a cut of 45 s | 42.9; 14.2; 14.9 s |
| Rounds served on the large side of the cut | All |
| Calls over 100 ms | 0 of 164,572 |
| The median host's CPU: run; busiest 10 s | 27%; 53% |
| The handover, with a host gone | 20 s, and 40 in its row. Parts of 16 to 23 KB |

These hosts sent 68 datagrams a second, where one of 1,000 sends about 360. So this says little of the large run's load.

## The question for 1,000 hosts

This section was written before the run.

**Do 50,000 real daemons keep every promise under `tessellate`?** They [never have](thousand-hosts.md), and the protocol has been much rebuilt since they last ran. Three parts of that need the size:

- A cold start and a heal cost each daemon more in a larger network, and all of a host's daemons pay at once. A node among 800 gets 11,600 packets until it serves, and one among 50,000 got 22,000. The simulator charges no time for that work.
- The seeds answer the whole network's first calls, from real sockets and a shared core.
- Two nodes were never cleared of starving. Only in a large network is a node due few enough samples for that to be in doubt.

One machine of 32 cores carries under 5,000 daemons. A one-core host broke Steady with 100 in all three runs, and with 75 on older code, even in small networks. So we take 50 a host, as the earlier runs did.

There is one run: `host tessellate --seed 520402 --gather 250ms --relay`, with MTU 1,500, the daemon's defaults, and the two preparations in the lab's manual.
**A sound host** has under a tenth of its core stolen over the run, and no stall of 0.25 s by the 250 ms pulse. That is the first of the report's three counts, and the rule of the earlier runs. No promise may break on one. The goal is that none breaks on any.

The plan is 11 minutes to start the hosts, 3 to copy and prepare, 1.5 to open the paths, 10 to run, 1 to hand over and 2 to fetch: about 480 core-hours.
Each host also keeps its steal by the second, its daemons' logs and its interface's counters, so that a break can be traced after the hosts are gone.

## 1,000 were refused: the question for 500

This section too was written before its run. The answer to our one request was that no more than 500 hosts were available. **So the run of 50,000 is not made.**
We did not ask for the same cores as 500 larger hosts, and 100 daemons to a core are known to break Steady.

**Do 25,000 real daemons, on 500 one-core hosts, keep every promise?** That is five times what one machine carries, and this protocol has had only 1,600 on real hosts. The three parts above stand, at half the size.
There is one run, with `--nodes 25000` and all else as above, the rule for a sound host included. It should take about 22 minutes, or 185 core-hours.

## The answer: Steady broke

The run was of b6af5984, and took 19 minutes and 157 core-hours. All 500 hosts reported, and no daemon crashed. **Seven nodes were slow on sound hosts, so both the must and the goal are missed.**

| | 25,000 on 500 hosts | 50,000 on 1,000, at fa7af68 |
|---|---|---|
| Fair: mean; worst node | Held: 10.1; 11.8% | Held: 10.2; 12.0% |
| Verified: oldest sample | Held: 28.6 s | Held: 28.4 s |
| Steady: slow nodes; their hosts; nodes that refused | **Broken: 159; 9; 0.** The slowest served 64 a second | **Broken: 159; 14; 2** |
| Sound hosts; slow nodes on them | 481; **7** | 990; **22** |
| Recovers: slowest start; starved | Held: 46.7 s; none, and the longest wait was 51 s | 54.2 s; 2 suspects |
| Independence: prefixes; lucky streaks | Held: 1.001; 0.99 ± 0.07 | |
| The median host: run; busiest 10 s | 31%; 58% | 35%; 65% |
| Cold start: median; packets in | 25.7 s; 21,140 | 24.1 s; 22,247 |
| Restart; heal; later join, medians | 10.0; 9.2; 17.3 s | 7.7; 7.3; 16.6 s |

The columns are no fair pair: the size, the hosts, the attackers' tactics and the lab's priorities all differ. That both have 159 is chance, and here it is twice the share of the nodes. Restarts and heals took 2 s longer than then, and we did not trace why.

### The three parts

- **The cold start and the heal fit.** No node was slow for either. After the split 99% served within 14.2 s, and the last in 30.2.
- **The seeds bore their load.** The busiest got 39,000 packets and 10.4 MB a second at its peak, and sent 6,000 and 1.9 MB. The 250 hosts with a seed were as busy as the rest, at 31% over the run and 58% at the peak. One host counted a million dropped packets, and the next 61,000. It had a seed, but we did not learn which socket or mailbox dropped them. None of its nodes failed.
- **Nobody starved,** by complete sightings. The handover took under 2 s, and the largest part 30 KB.

A steady node sent 110 packets and 25 KB a second, and got 340 and 83 KB, the flood included. The median host sent 1.1 MB a second, in 880 IP packets, with what it relayed. The attackers got the whole network to send one third party 8.9 MB a second.

### Who was slow

152 fell short over ten seconds, and 7 over a whole stretch of serving. In each of those spans there was a second in which the hypervisor took over half of the host's core. Only 264 of the 300,000 host-seconds were like that. They were on 56 hosts, of which 47 held.

| Host | Slow nodes | Stolen over the run; longest stall | The spell |
|---|---|---|---|
| 380, sound | 6 | 7%; 0.14 s | 42 to 69% was stolen in eight of the nine seconds from 229 s |
| 299, sound | 1 | 3%; 0.22 s | 40 to 59% for ten seconds from 314 s |
| 21, 65 and 439 | 127 | 2 to 11%; 0.47 to 0.54 s | Up to 79% |
| 79, 287 and 466 | 24 | 2 to 9%; 0.30 to 0.38 s | Up to 67% |
| 88 | 1 | 17%; 0.15 s | Up to 59% |

- **The six** read streams, and were two or three rounds short in ten seconds. Their host was 47% busy over the run, so the spell left it too little. A daemon stood 2.4 s in the run queue, against a look-ahead of 1.5 s, and the clients came too late for 29 rounds that they held. We can't say which of the two cost each node its rounds.
- **The one** calls `Sample`, and was two short in the window that ended at 315 s. Three calls of its host, due at 314.7 s, took 0.22 to 0.31 s. All of that time the clients' own process was held up.

Of 5,209,230 calls, 598 took over 100 ms. The clients' process had 93% of their time, and the daemons' wait for a core 3%.

| What could be done | Why it was not |
|---|---|
| Call a host sound only if no daemon waited 0.25 s for its core. Those 355 had no failure | The rule was fixed before the run. This one would also excuse a daemon that fills the core itself |
| Let `WhenDue` hand over rounds that are more than 250 ms late | It would spare some of the six at most, and the application would get its rounds in a bunch |
| Fewer daemons on a core, or hosts with cores of their own | That is another test, and it was not run |

So we changed nothing. Steady has not been shown for every node on hundreds of such hosts at 50 a core, and on this evidence it won't be while the hypervisor can take half a core for seconds.
