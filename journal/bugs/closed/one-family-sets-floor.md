# The runbook publishes one family's count as the whole network's floor

Fixed in 0761d39. Found by a tester of the operator's tools.

## How it showed

Three IPv4 nodes' censuses gave the floor 9 for a network of 21 prefixes.

## Cause

The comparison did not know that they could not count IPv6, and `publish` looked only at the IPv4 floor.

## Fix

A node of a public network that has routes in only one family says `oneFamily` in its census, and suggests no lower floor. A comparison of only such nodes gives no figure for the commands to publish. `publish` at such a node refuses a lower floor or a higher `shrunk-at`.

## Test

`TestCompareTakesNoLowerFloorFromOneFamily`, `TestANodeWithOneFamilySuggestsNoLowerFloor` and `TestDoubts`. The tester's case needs a family's floor to start, so it was not run again on real daemons.

## Cost

A public network whose operators all lack IPv6 needs `--force` to lower its floor. A private network has [a rule of its own](private-one-family-sets-floor.md).
