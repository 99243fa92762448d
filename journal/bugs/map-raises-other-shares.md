# A map can lift a tenth of the /16s over 15%

Open. Found by reasoning, while mending [k6-shared-prefixes](k6-shared-prefixes.md).

## How it showed

If half of a network's /16s are in one cloud, a map counts them as 2%. Attackers in a tenth of the /16s, all outside it, then have 20% of the prefixes.

## Cause

Whatever a cap takes from a cloud goes to everyone else.

## What was tried

Nothing. A node can't tell 500 honest tenants from one attacker who rents 500 addresses. Refusing every map that takes over a fifth of the count would refuse it just where a cloud is dangerous. With a map, the promise holds for a tenth of the prefixes as capped.

## Test

`TestAMapRaisesTheShareOfATenthOfTheRanges`.
