# A map can lift a tenth of the /16s over 15%

Open. Found by reasoning, while mending [k6-shared-prefixes](k6-shared-prefixes.md).

## How it showed

If half of a network's /16s are in one cloud, a map counts them as 2%. Attackers in a tenth of the /16s, all outside it, then have 20% of the prefixes.

## Cause

Whatever a cap takes from a cloud goes to everyone else.

## What was tried

Every cap from 1 to 500, on that network, by expected counts. A node sees the same hosts whether the cloud's tenants are honest or are one attacker. If the cloud counts for under 167 prefixes, the attackers outside get over 15%. If it counts for over 88, it does. The best leaves each 16.7%. So no weighting is fair in both cases, and the promised cap of 2.5% of the floor is far from it.

That leaves refusing. A map can't be refused when it is loaded, since it does not say where the nodes will be. A node could refuse to serve while the map takes over a third of its count, or over a sixth to hold in a cut too. Whoever rents in that many /16s of one cloud could then halt every node, which is the attack that a map is for. The operator could end the halt only by dropping the map, and so giving the cloud its whole share. That was not built. With a map, the promise holds for a tenth of the prefixes as capped.

## Left to try

A second reader found a third way. The node could raise the cap, so that a map never takes over about a third of the count. A very large cloud would then get more than it does today, and less than with no map.

## Test

`TestAMapRaisesTheShareOfATenthOfTheRanges`, and `TestNoCapIsFairBothToACloudAndAgainstIt` for the attempt.
