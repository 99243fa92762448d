# A map can lift a tenth of the /16s over 15%

Fixed by [a quota for each AS](../../as-quota.md), under which a tenth of the /16s gets 10.0 to 11.5% on the real map. A network that is mostly in one cloud remains a limit, for the reasons below, and the threat model states it. Found by reasoning, while mending [k6-shared-prefixes](k6-shared-prefixes.md).

## How it showed

If half of a network's /16s are in one cloud, a map counts them as 2%. Attackers in a tenth of the /16s, all outside it, then have 20% of the prefixes.

## Cause

Whatever a cap takes from a cloud goes to everyone else.

## What was tried

Every cap from 1 to 500, on that network, by expected counts. A node sees the same hosts whether the cloud's tenants are honest or are one attacker. If the cloud counts for under 167 prefixes, the attackers outside get over 15%. If it counts for over 88, it does. The best leaves each 16.7%. So no weighting is fair in both cases, and the promised cap of 2.5% of the floor is far from it.

One way out is to refuse. A map can't be refused when it is loaded, since it does not say where the nodes will be. A node could refuse to serve while the map takes over a third of its count, or over a sixth to hold in a cut too. Whoever rents in that many /16s of one cloud could then halt every node, which is the attack that a map is for. The operator could end the halt only by dropping the map, and so giving the cloud its whole share. That was not built. With a map, the promise holds for a tenth of the prefixes as capped.

A second reader proposed that the node raise the cap, so that a map never takes over a third of the count. That holds a tenth of the /16s to a mean of 15%. But whoever rents in enough of a cloud then raises its cap. By expected counts:

| The attacker's /16s in one cloud | Honest /16s | It gets today | With the raised cap |
|---|---|---|---|
| 500 | 500 | 2% | 25% |
| 128, as in the lab's `TestAMapCapsAnAttackerInACloud` | 120 | 1.6% | 27% |
| 2,875, as Amazon has | 1,000 | 2% | 61% |

That trades a wrong answer in a network that is mostly in clouds for a worse one that anybody can rent, so it was not built into the node. That lab test also demands that nodes serve while the map takes half of the count. Neither refusing nor raising can pass it.

On the real map, in [a model](cloud-escapes-cap.md#cost) of 40 to 1,000 honest /16s whose floor follows the count, a tenth of the /16s has a mean of 12.0 to 13.8% if the nodes are at random addresses, and 14.2 to 15.0% if they are in random routes. That leaves little or no room for chance, and it is a quarter more in a cut down to the floor.

## Tests

`TestOnTheRealMapNoASGetsOver4PercentAndATenthOfTheRangesNotOver12`.

## A third reading

It found no way out. A cap on the addresses that the map does not know would be one more cloud: whatever it took from honest nodes there would go to attackers elsewhere, while attackers there get only what their prefixes would without a map.

Nor can a cloud's honest tenants be covered in 2 minutes. A network of 1,000 nodes then makes 48,000 draws under one cap, and a tenant looks like any of an attacker's 200,000 hosts there.
