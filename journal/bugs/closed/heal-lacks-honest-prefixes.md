# After a heal, a node served without some of the honest prefixes

Fixed. Found in the core's model, while measuring what a halt forgets.

## How it showed

A young node among 12,000 prefixes lacked 1.2% of them when it served after a split of 45 s, and 2.6% after 110 s. One of 11 lacked 11% after 10 minutes. Attackers answer on both sides and lost none, so their share rose by as much. It stayed within the floor's bound.

## Cause

Draws forgot silent hosts before the gate had noticed the cut, and unproven ones throughout.

## Fix, cost and what failed

[A halt does not shrink the memory](../../halts-keep-the-memory.md).

## Test

`TestANodeKnowsEveryLivePrefixAsItServesAfterAHeal`.
