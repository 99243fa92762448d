# 50,000 real daemons, with exact sightings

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
