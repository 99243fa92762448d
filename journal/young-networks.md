# Starts in a network that states no size yet

This amends [quick-starts.md](quick-starts.md).

## Problem

In a network under 90 s old a restart took 7.9 s and a join 11.9, where an old one takes about 3 and 7.7 in the same simulator. The whole cause was one clause. A node sprinted only if it knew a size or a peer had stated one, and a size takes 50 s of service. Otherwise it drew its first view at 60 a second, for 210.

The clause was there to keep a launch from sprinting. It turned out to do a second job, which nobody had written down. **Under a floor that is far too low, a reading can end with 75 to 90% of the network.** A stated size stops that start. Without one, only the slowness of the first view did, since gossip had 4 s more to find the rest.

## The rule

A node without a size sprints at its first start if all of these hold:

| Condition | Why |
|---|---|
| Under a quarter of all its lists came from peers that were catching up | The launch is over |
| Most of the keepers that it has asked have been read | Attackers answer first, and two of their lists end the reading of a disk |
| Its memory, less the dead that its draws have shown, is at most 1.2 times what the floor implies | The floor is right, and so bounds what lists can have left out |
| It is not behind a NAT | It needs peers that it has yet to call |

## Each try

The attackers' share of the first 10 s, in percent of the samples, and the mean seconds to serve. Each cell is of 250 starts in the core's model among 1,500 prefixes, a tenth of them hostile, with no size stated. The standard error is 0.1. *Half* has a floor and a fresh disk from when the network had half its size, with all the attackers in it.

| | A join under every lie | A join, padded and late lists | A restart, a third far | Half | Half, lists 1.5 s late |
|---|---|---|---|---|---|
| Before | 9.98; 10.4 | 9.99; 12.1 | 9.98; 7.8 | 10.09; 13.7 | 10.06; 16.4 |
| Sprint if there is a disk, or by the lists. Early seats go by the memory's size | 9.88; 6.4 | 9.74; 7.3 | 9.78; 3.9 | **10.97**; 7.2 | |
| And no proof in the first 4 s | | | 9.82; 4.5 | **10.74**; 7.0 | |
| Only under a floor that fits, and after 2 s | 9.88; 6.4 | 9.90; 7.4 | 9.73; 4.6 | 10.01; 13.7 | **11.63**; 13.9 |
| **That, with most keepers read in place of the 2 s** | 9.86; 7.0 | 9.71; 9.1 | 9.88; 5.1 | 9.98; 13.7 | 10.11; 16.3 |

So the last 1 to 2 s are what fairness costs without a size, and a network that is launched under a low floor gains nothing. The losers changed a few lines each.

Among the seats of the very first moment, before the far peers' have come, that restart has 10.6% for 10.2. One in a network with a size has 10.2 to 10.4.

## On real daemons, and in the simulator

`bench/cmd/starts -via client -short -daemons 5`, with its peers changed to state no size. It is one run of 1f05b52f and e655a1aa side by side.

| Median seconds; CPU ms | Prefixes | Before | After |
|---|---|---|---|
| Join | 24 | 8.7; 85 | 5.5; 73 |
| | 12,000 | 11.0; 220 | 7.1; 205 |
| Restart | 24 | 6.9; 78 | 4.3; 69 |
| | 12,000 | 7.1; 133 | 4.5; 113 |

Among 5,200 simulated nodes, attackers got 10.14% of a launch's first 10 s under padded lists, and 9.85% under every lie, each ± 0.02. [Just before](waiting-for-keepers.md) they got 10.13 and 9.82. Later joins gave them 10.06 and 9.85%, ± 0.17.

## What else failed

| Tried | What happened |
|---|---|
| Telling a launch by the last six lists | Attackers who say that they serve often send four in a row. 14 of 15 traced nodes of a launch took it for a running network at some time |
| A sprint with early seats by the floor alone | In *half*, with the unknown hosts 2.5 s slow, the first seats were 17.5% hostile |
| A sprint at a heal too | `TestAFreezeEarlyInAProofIsNoticed` failed, and a young network's heal comes to all nodes at once. It keeps the old pace |
| Stating a size of 1 for "I serve" | Not built. Release 0.9.2 would take it for a size, and read no further than its disk |

## Faults of any sprint, which the tests had missed

Most tests of the core have peers that state no size, so they had never seen a sprint. Three failed once they did:

- **The stated reach was too low.** Among 150 prefixes with poisoned hosts, 22 of 300 sprints stated 10 to 14 points too little for their first second, since second hosts had yet to answer. The estimate now also counts the tries that are 2 s old, which leaves 5 of 300.
- **A freeze late in a sprint's proof is noticed only after it.** Peers from before it were dealt for up to 2.75 s. That is the time that [any freeze takes to show](bugs/open/frozen-machine-serves-stale.md), and a sprint's whole proof is no longer.
- **A forwarded node that can't knock may go unsampled for 2 minutes** among 45 peers that neither knock nor say so, as those of 0.8, if its seed has no introductions left. That is so in a network of 100 s on 6 seeds of 6, and in a young one on 2 of 16. We take the cause to be that a sprint calls every peer before a stranger can come. It is [not mended](bugs/open/sprint-leaves-no-stranger.md) for a network that has a size.
