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
