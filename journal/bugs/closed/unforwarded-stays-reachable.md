# A port that is no longer forwarded stays "reachable"

Fixed. Found by a tester of homes.

## How it showed

A home's packets left by another port than the forwarded one. Among 20 daemons, `status` still said reachable 300 s after the router's rule was deleted. It now stops after 116 s, and behind random ports after 121.

## Cause

Such a port was judged only by whether peers come to it. In a small network each has a flow through the router, which outlasts the rule for as long as it is used.

## Fix

Where peers knock, a knock or a stranger must also have come in there in the last two minutes. The node asks for a knock every 30 s. Otherwise `status` says "not known". The node stays announced, since its peers do get in.

Those knocks are forgotten when peers stop coming, so that they begin no [detour](moved-in-the-home.md) at a port that was closed.

## Cost

One knock in 30 s for such a home. Nobody knocks at another IP address than the caller's, so an address that is advertised elsewhere is judged as before.

## Test

`TestOldFlowsDoNotPassForAForwardedPort`, for every way of forwarding, with fixed and with random source ports.
