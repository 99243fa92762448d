# One IPv6 /48 draws 20,000 signed replies a second

Fixed in be3fdbd. Found by a tester who put the known limits under stress.

## How it showed

10,000 /64s of one /48 sent a node 50,000 queries a second, and drew 20,000 replies.

## Cause

Each /64 had a quota, and a /48 has 65,536 of them. So it could take the whole common budget.

## Fix

A /56 takes no more of that budget than an IPv4 address, and so a /48 no more than a /24. The same flood draws about 1,300 replies a second, and its honest neighbour gets every vote.

## Tests

`TestOneIPv6SiteDrawsNoMoreRepliesThanAnIPv4One`, which saw 33,300 a second without the fix.

## Cost

During a flood from their prefix, honest hosts in one /56 share 6 queries a second. Whoever holds a whole /16 or /32 can still demand the budget, since a cap on a prefix would shed its honest nodes. The uplink's gauge then guards the link.
