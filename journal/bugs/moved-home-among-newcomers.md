# Among many newcomers, a moved home is not sampled by its older peers

Open. Found by reading, while [one newcomer's part](newcomer-ends-detour.md) was mended. It has shown in the model of peers, and was not tried with daemons.

## Cause

A [moved home](moved-in-the-home.md) takes its detour only if most peers fail to reach its forwarded port. It also needs two thirds of them to see its packets leave by one other port, and newcomers that call first see the forwarded one. So the older peers can stay shut out once a third of the network is new to the router.

## What was tried

375dee42 has the node sign for the port that a peer sees, if that peer stays away from the forwarded one. With 6 older peers among 40 it signed for their port in 576 s of 600, for none before.

It was taken out, since any one hostile peer could then have a node sign for a port of its choice, such as its own behind a shared NAT. No threshold mends that for the smallest minorities: six liars among 40 send the same packets as those six peers. One for minorities of over a third was not built.

The node is still sampled by all the newcomers, so it is not lost to the network. Flushing the router's flows removes the cause.

## Test

`TestAMovedHomeIsSampledByAMinorityOfOlderPeers`, which is expected to fail.
