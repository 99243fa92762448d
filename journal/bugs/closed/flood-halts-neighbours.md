# A flood of challenges at other nodes makes the nodes of a shared /24 refuse

Fixed in 075b2ca. Found by a tester of the core.

## How it showed

One address sent 6,000 challenges a second to 8 nodes of a network of 20 prefixes. Those served on, but 24 other nodes that shared a /24 refused about half of their rounds.

## Cause

A busy node gave a /24 four challenges a second, though its reserve of 1,000 a second was unused. The 24 needed 24, and took the shed challenges for dead prefixes.

## Fix

While the reserve is half full, a proved prefix may take 62 a second more from it. It takes 16 prefixes to use that up, which attackers have only in a network so large that no subnet needs it. The other half stays for the subnets' own quotas. No node refuses in that case now.

## Test

`TestACrowdedSubnetIsServedDuringAFlood`, with up to 10 flooding prefixes that hold cookies.

## Cost

The most that a node signs is unchanged, but a flooder with one prefix can now have 66 a second of it, where it had 4.

## What did not work

Ten flooders who each take their share at the start of a period halve the reserve for a moment. A subnet that then needs 60 a second gets about half. That would be 300 nodes in one /24 of a network of 100 prefixes.

Giving the reserve to any proved source would let one flooder with a cookie take it all.
