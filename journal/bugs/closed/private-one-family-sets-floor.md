# In a private network the runbook publishes one family's count as the floor

Fixed. Found by a tester of the operator's tools. It was what remained of [one-family-sets-floor](one-family-sets-floor.md).

## How it showed

A private network had 14 daemons on IPv4, 10 on IPv6 and one on both, and a right floor of 20. No node was lost, but those with one family refuse. The comparison of three IPv4 nodes' censuses said `loss`, and the commands of "A lasting loss" published the floor 12, with `shrunk-at`, for 24 live prefixes. That showed in two runs of two. With public addresses the commands failed and published nothing.

## Cause

`Core.OneFamily` was false in a private network, since most have only one family.

## Fix

A node of a private network that draws from one family now asks whether that family has ever met the floor: whether it has served under it, or its usual size reaches it. If not, it has seen no loss, so its census suggests no lower floor, and `publish` there doubts a higher `shrunk-at`. It goes by its draws, since a wildcard socket in a private network claims both families.

## Test

`TestOneFamilyOfAPrivateNetworkSuggestsALowerFloorOnlyIfItHasMetTheFloor`. On the tester's 25 daemons the runbook's commands then published nothing.

## Cost

In a private network of one family that was launched with too high a floor, the operator must work out the lower one. A family that meets the floor alone still counts as the whole network. Under a right floor the other has at most a fifth of the prefixes, and the floor that it suggests is lower by four fifths of those.
