# Simulating 50,000 nodes under the real map

## The problem

`sim tessellate --asmap` ran out of memory at 125 GiB, though the lab expected 44. Among 8,000 nodes it gave no verdict, since the attackers held 10.9% of the counted prefixes.

## Three causes

| Cause | How we knew | Change | Gain |
|---|---|---|---|
| The quotas kept a slice for each prefix, and an object and a map entry for each AS | A heap profile of 2,500 nodes: 339 MB of 2,030, or about 80 bytes for each remembered prefix. Among 12,000 that is 1 MB a node, and **a daemon paid it too** | 20 bytes a prefix and 8 an AS, without pointers. Only the few capped ASes have weights | About 35 bytes a prefix, by arithmetic, which the lab's estimate now includes |
| The attackers got a tenth of all prefixes. The caps take more from the honest ones, which are nine times as many in each AS | The judge's own count | The plan is made again with fewer, until the counted share is a tenth | A verdict |
| The plan counted all prefixes anew at each start and stop of a node | The run stood for 9 minutes before its first second; a profile | It keeps each AS's lone prefixes as a count, and looks only at shared ones | 152 s to 7.6 for 20,000 nodes |

## Among 8,000 nodes

With seed 710345 and 370 s, as in the run that gave no verdict, at c95f979b and under `--memory 14`, which both runs filled:

| | Attackers; mean; worst node | Slowest start; longest unsampled | CPU |
|---|---|---|---|
| With the map | A counted tenth; 9.8%; 11.1% | 43 s; 38 s | 4,844 s |
| Without | 10.0%; 10.1%; 11.3% | 43 s; 34 s | 2,655 s |

Every promise held in both. The attackers' prefixes lie at random in the map, so few are at the capped providers.

## What failed

We twice ran 50,000 nodes on the idle cycles of a busy machine. Workers wait for each other at each step, so one that is kept from its core holds up all. Both runs also sat at their limits on memory, 54 and 75 GiB, where the collector runs without rest. They made 152 simulated seconds in 15 minutes without the map, and 34 in 12 with it, and were given up. Such a run needs the whole machine.

## 50,000 nodes on cores of their own

Both runs had 18 cores to themselves, and fresh seeds.

| | Commit; seed | `--memory` | Outcome |
|---|---|---|---|
| Without the map | draft 36; 941001 | 85 | Every promise held. 36 minutes, and 79 GiB at the peak |
| With it | draft 8; 941002 | 92 | **No verdict.** It was given up at 424 of its 600 s, after 51 minutes |

The run with the map went through the launch, the restarts and the split. In the heal's first 4 s it grew to 95 GiB, the collector ran without rest, and a simulated second took 99 real ones. **The lab had put it at 61 GiB, so its estimate misses the heal's peak,** and it still accepts a run that can't fit. We did not profile that heap. All nodes then prove their reach and [read a renewal's lists](where-the-time-goes.md#before-the-run-a-launch-is-four-times-as-loud) at once, and each list draws a flood, so letters on their way are the first suspect. An interrupted run writes no report, so its first 424 s were not judged either.

So the largest run under the real map with a verdict was still that of 8,000 nodes. [The cause was found later](simulator-memory.md), and 50,000 then kept every promise.

The map about doubles a run's CPU. In a profile of the first steady seconds, 10% was `Quota.Excess`, 8% the lookups in Go maps, which are probably its own, and 8% the map's program. `Excess` adds up every prefix again whenever a capped provider has changed, and a daemon pays that too. Keeping the sum by provider should end it.
