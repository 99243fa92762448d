# A node that is moved to another machine of its home goes unsampled

It has come back, and [is open](../open/moved-home-unsampled.md): the fix below [has been taken out](../../what-can-go.md#2-detours-gone). Found by a tester of homes.

## How it showed

Among 20 daemons nobody returned it in 180 s, nor among 40 in 480 s. With the router's flows flushed it took 14 s.

## Cause

The router's old flows send each peer's packets to the old machine, and each packet renews them. The node itself keeps asking peers for such packets. [Two nodes that share a port](neighbour-takes-port.md) suffer in the same way.

## Fix

Those flows leave the node's own packets another outside port, at which every peer that it calls can reach it. The node asks peers to knock at the forwarded port too. If for 30 s knocks get in there and [most peers](newcomer-ends-detour.md) don't, it also announces the other port, until they do. Among 20 daemons it was sampled after 44 s.

Waiting for the flows to end was not built. It takes about 150 s, which misses the promised two minutes.

## Cost

`status` says "not known" meanwhile, or "unreachable" of a mapped or advertised port. It says "reachable" of such a port if a newcomer gets in there. Otherwise a newcomer samples the node only once the node has called it. Peers that don't knock are no help, nor is a router that gives each peer another port.

## Tests

`TestANodeThatMovesWithinItsHomeIsSampledAgain`, with a port that is forwarded by hand, mapped or advertised, and for a host that changes its address while the node runs.
