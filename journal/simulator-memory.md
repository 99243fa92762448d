# Where a simulation's memory goes

## The problem

`sim tessellate --nodes 50000` under the real AS map was put at 61 GiB. With `--memory 92` it passed 103 GiB six seconds into the heal (seed 270111), and had [never had a verdict](simulating-a-map.md#50000-nodes-on-cores-of-their-own). The heal's lists were the suspect.

## Method

Two runs scale. One is `tessellate`'s launch, split and heal among 6,000 nodes in 6,000 prefixes. The other is the copy of the full run, in which 400 nodes run the core among 50,000 doubles, so that each has full-sized tables.
Heap profiles follow a forced collection, with a sample for each 128 KiB. *Live* is what a collection keeps. Each run was made once, on a busy machine.

## Where it went

| KB a node, in the copy of 0.9.2 under the map | Steady | 10 s into the cut | 6 s into the heal |
|---|---|---|---|
| **The memory that the node had shed, kept as a disk** | 0 | 0 | **470** |
| The quotas of the map | 330 | 330 | 320 |
| The memory of prefixes, and its index | 190 | 190 | 200 |
| Open requests, and soundings | 25 | 340 | 180 |
| Lists that are being audited | Under 20 | Under 20 | 130 |
| Letters on their way | Under 20 | 30 | 80 |
| All, with the view, the filters and the judge | 1,100 | 1,500 | 1,900 |

**The suspect was half right.** Lists and letters were a quarter of the heal's growth. Most of it was that [any split made nodes start afresh](cheap-heals.md) under a map, and keep their old hosts at 24 bytes each. 50,000 times 1,900 KB is 90 GiB, before any slack.
A split of under 2 minutes no longer does that, and in a heal a node now grows by a fifth.

**The peak is now 7 s into the cut.** Every node then has its soundings open, which takes 440 to 650 KB more: 35% for the requests, 40% for the soundings and their closures, and the rest for letters and the judge's tables. That is work that the protocol needs, and one daemon does not feel it. The estimate had left it out, with and without a map.

## What changed

| Change | Gain |
|---|---|
| A prefix of one AS takes 4 bytes in the quotas, not 20 | 330 KB a node became 160 at the full size, and 150 became 50 among 6,000 prefixes. A daemon gains the same |
| The excess is summed by kind of capped prefix, not over all prefixes | It was 7% of a run's CPU, and is now 0.5%. A daemon too |
| A full prefix is ranked without the map, unless it has a capped host | A third of the look-ups. A daemon too |
| The simulator decodes the map's IPv4 part once, for all nodes | With the last row, look-ups fell from 15% of a run to 6% |
| A memory that is shed keeps its further hosts at 6 bytes each | After a split of 190 s under the map, 1,400 KB a node at the most, for 1,550. That is the cut's own peak. A daemon too |
| The attackers' reply stays off the heap | A third of a run's garbage |

The first four left the summary of 1,000 nodes the same, and took its CPU from 150 s to 135. Among 6,000 a steady second went from 6.5 CPU seconds to 5.3, though the protocol changed meanwhile too.

## The estimate

It now follows each side of every cut, and adds 800 KiB for a node that has lost over 30% of the prefixes. A node takes 660 KiB and 28 bytes a prefix, and 16 more under a map. Those are about a quarter over the live bytes, for the collector and for half-used spans.
To check it, each run had the collector at its tightest, and a limit no higher than the estimate. The first row and [the full run](#the-full-run) were fitted, and the others were not.

| Run | Estimate, GiB | Peak resident |
|---|---|---|
| A split among 3,000 nodes and prefixes, under the map | 4.7 | 4.2 |
| A split among 6,000, without it | 9.5 | 8.1 |
| `quarter-lost` among 3,000, until 75 s after the loss | 5.1 | 4.7 |
| A split among 50,000 under the map, 75 s in, until 2 s after its end (seed 270112) | 92.6 | 84.7 |

Not checked: 50,000 nodes without the map, 100,000 nodes, and the terms for routers, IPv6 and fast callers, which are as they were.

## The full run

`sim tessellate --nodes 50000 --seed 270111 --asmap asmap-2025-12-04.dat --memory 110`, at 1b363027, on 24 AMD EPYC cores of its own. It was made once. **Every promise held.**

| | |
|---|---|
| Fairness | 9.8% of 2.07 billion samples, for a counted tenth of the prefixes. The worst node had 11.6% |
| Verified | The oldest handshake was 24.3 s old, and no sample lacked one |
| Steady | 80 samples a second at the slowest node, and no refusal outside faults |
| Recovery | The slowest start took 45.8 s. No node starved, and the longest wait was 68 s |
| Independence | 100.1% of independent draws' prefixes, and 1.02±0.07 times their lucky streaks |
| Seconds to serve: half, 90%, last | Launch 27.4, 31.7, 38.8. Heal 4.6, 5.5, 26.8. Later join 8.2, 10.7, 32.2 |
| Time | 25 minutes, and 9.5 core-hours. A steady second took 2 |
| Live heap, GiB | 48 when steady, **79 in the cut**, and 57 in the heal |
| Peak resident | **101 GiB.** The collector uses the room that it is given |

The live figures leave out what was allocated during their collections.

## A run that outgrows its limit

The collector's limit is soft, so a run used to grow until the kernel killed it. The command now reads its resident size every 50 ms, and ends with an error once that passes `--memory`, or fifteen sixteenths of the machine. Workers stop in the middle of a virtual second, since one can take gigabytes.

## What failed

- **The first new estimate was too low.** It put a cut at 430 KiB a node, from a profile 10 s in. The peak is 3 s earlier, and lasts for two. The new watch ended that run, of 3,000 nodes, at 3.7 GiB.
- **The second had no slack at the full size.** With 680 KiB it put the full run at 87 GiB, of which 79 were live. A cut cost 650 KB a node there, but 440 in the copy, and 450 in the shorter run of 50,000. We did not find why it varies.
- **Mixed prefixes in a Go map.** Among 1,000 prefixes 4% have several ASes, but at the full size it is about a fifth, and their map took more than all the others. They are now in a slice.
- **Not built:** smaller requests and soundings. `tessellate` at 100,000 nodes, which [once fitted](twice-the-size.md) in 114 GiB, would need that.
