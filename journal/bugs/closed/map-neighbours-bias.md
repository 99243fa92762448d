# With a map, a counted tenth of a small network holds 35% of the neighbours

Fixed. Found by a tester of serving.

## How it showed

Beside 41 honest prefixes, four providers got 9.5% of the samples and 35% of 64 neighbours.

## Cause

Each prefix gets one slot, so honest ones run out, while every slot saw a fresh cap's worth of each cloud.

## Fix

The slots use [the rule of a round](map-small-network-bias.md), with one lot for each provider that lasts as long as the node runs. A slot that no prefix may have stays empty. The rule is applied before a prefix is called, so one that a slot turns down is still open to later slots.

## Tests

`TestAProviderWeighsTheSameInTheCountAndAmongNeighbours`, in six networks of 10 to 90.

## Cost

A small mapped network fills only as many slots as it counts prefixes.
