# After a short loss of IPv4, an advertised name stays on IPv6

Fixed. Found by a tester of hosts and routers. The choice below is gone, since [both families are now tried](privacy-address.md).

## How it showed

A home whose name had both records lost IPv4 for 45 s. Its IPv4 address, the only one open to strangers, was in no sample in the 150 s after.

## Cause

The choice among the name's addresses moved to IPv6 in the outage, and then favoured the present one.

## Fix

IPv4 is chosen whenever it works. Nothing is lost by that, since peers see a node's IPv6 address directly. The home is sampled again 19 s after IPv4 returns.

## Test

Three more cases in `TestOwnNameGivesTheAddressThatFits`.

## Cost

A name whose IPv6 address is translated is used only while IPv4 does not work.
