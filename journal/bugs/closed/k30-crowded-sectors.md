# Attackers who crowd a sector hide it from a newcomer

Not a bug: they hide it for some seconds, and no promise breaks. It was reasoned about when sectors were built, and had never been run.

## The suspicion

Sectors are public, and a sector counts as read once a list that is as long as the others has passed its audit. So attackers with as many prefixes in a sector as the honest nodes have can pass their own off as the whole. If they then went silent, a newcomer would lack a fifth of the network.

## What was measured

In a model, attackers hold 300 prefixes in one of 20 sectors, are the newcomer's seed, and name only their own. When it knows nine tenths of the 6,000 honest prefixes, it knows 44 of that sector's 300. The test used to end there. Five seconds later it knows over nine tenths of those too, since a node that lacks prefixes goes on reading the sectors in turn.

The lab's attackers got that placement, in the scenario `crowded-sectors`. Seven of eight seeds are theirs, and toward a fifth of the nodes they go silent every 45 s. Its lists tell the lab's usual mix of lies, of which naming only their own is one.

| Nodes | Placement | Later joins: median; slowest | Worst node | Refusals after serving |
|---|---|---|---|---|
| 6,000, for 4 minutes | Anywhere | 12.8 s; 35.5 s | 11.8% | 0 |
| 6,000, for 4 minutes | Crowded | 12.4 s; 42.6 s | 12.1% | 0 |
| 20,000, for 6 minutes | Crowded | 12.9 s; 34.6 s | 12.0% | 0 |

Each is one run. Nothing was changed in the product. The other attacks that the journal only reasons about were not run.

## Test

`TestAttackersWhoCrowdASectorHideItFromANewcomerForUnderAMinute`. CI also runs the scenario, at a size that has no sectors.
