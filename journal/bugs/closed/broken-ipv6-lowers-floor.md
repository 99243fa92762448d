# A dead IPv6 route lets the timer lower a right floor

Fixed. Found by a tester of the operator's tools. It was what remained of [one-family-sets-floor](one-family-sets-floor.md).

## How it showed

A network had 30 prefixes of IPv4 and 4 of IPv6, and a right floor of 27. The publisher's host had an IPv6 route that carried no UDP. Its census did not say `oneFamily`, and four runs of the timer took the whole network's floor to 24. Without the route the floor stayed. No unfair sample was shown.

## Cause

`Core.OneFamily` went by the routes in a public network. In a private one it trusted a floor that the node had met while both families still worked.

## Fix

A node notes each family in which a host has replied, or was named in a list. While one of those gives no replies, it counts as having one family, in either kind of network.

Going by the replies alone was not built: no host could then lower the floor of a public network that has no IPv6 nodes.

## Test

`TestANodeCountsBothFamiliesOnlyWhileEachThatItKnowsOfReplies`.

## Cost

If a network loses all its nodes of one family, a lower floor needs `--force`, or a node that has restarted since. A liar who names an IPv6 host in a network that has none makes it need `--force` too. A family counts as silent after 20 s without a reply, so one with under a hundredth of the prefixes does now and then by chance, and the census must be taken again.
