# A firewall on the host has a closed home called reachable

Fixed, where the firewall is on the node's own host and [no packets are lost](lossy-probe-clears-closed-home.md). Found by a tester of homes.

## How it showed

The router filtered only by IP address and forwarded nothing, and the host let in only the node's port and replies. Among 20 daemons `status` said reachable in 78 of 90 readings, and now in none.

## Cause

The [probe](address-filter-passes-for-open.md) took "no knock came" for a strict router. But it was the host that dropped the knocks at the passing port.

## Fix

If no knock comes, the probe is repeated with pings from the peers' own ports. The passing port first sends each of the two an empty packet with a hop limit of one. That opens the host's firewall, and dies at the router. Another, with a limit of three, goes to the first peer's discard port, so that the router knows its address alone. If only that peer's ping gets in, the router filters by address.

The second stage can only take a proof away. A firewall on a further hop, such as the machine around a container, is not opened so, and can still hide such a router. That was not tried.

## Cost

Behind a usual router, "reachable" comes about 3 s later, and a probe takes about twice the packets.

## Tests

Two cases of `TestRouters` have such a firewall. That of the closed router fails without the fix, and a router that forwards every port must still be found open.

## Since

The probe has gone with [the verdict that it served](../../status-says-what-it-saw.md).
