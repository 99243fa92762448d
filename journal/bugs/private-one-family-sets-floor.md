# In a private network the runbook publishes one family's count as the floor

Open. Found by a tester of the operator's tools. It is what remains of [one-family-sets-floor](one-family-sets-floor.md).

## How it showed

A private network had 14 daemons on IPv4, 10 on IPv6 and one on both, and a right floor of 20. No node was lost, but those with one family refuse. The comparison of three IPv4 nodes' censuses said `loss`, and the commands of "A lasting loss" published the floor 12, with `shrunk-at`, for 24 live prefixes. That showed in two runs of two. With public addresses the commands failed and published nothing.

## Cause

`Core.OneFamily` is false in a private network, since most have only one family.

## Test

`TestOneFamilyOfAPrivateNetworkSuggestsALowerFloor` shows the census's part.
