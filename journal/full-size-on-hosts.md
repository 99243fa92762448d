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
