# A flood within the quotas takes votes from a node that is short of CPU

Open, but much improved (K25). [The work on full cores](../../full-core.md#floods) found it.

## How it showed

A node has time for 2,000 replies a second, and 1,100 prefixes ask 8,000 times, each within its quotas. In virtual time it gave honest callers no vote.

## Cause

All those queries were sure, and filled the inbox. A prefix's quota shrank only if an application was too slow for the sure queries.

## Fix so far

It now shrinks whatever is too slow, which removes a condition. The same node gives 70 to 73% on four seeds. `TestAFloodWithinTheQuotasLeavesANodeThatIsShortOfCPUMostOfItsVotes` fails without that, and shows the rest.

We had feared that honest overload would then slow nobody. `TestOverloadCostsOnlyTheExcessPolls` still passes, but its network is small, and quotas shrink only in a large or slow one. There an overloaded node may now shed crowded prefixes before it asks its callers to slow down. That was not measured.

## What stays open

Even the smaller quotas of 1,100 prefixes come to most of this node's time. Nothing tells such a prefix from an honest one that asks as often, so the rest can be mended only by a faster node.
