# Among many newcomers, a moved home is not sampled by its older peers

Open. Found by reading, while [one newcomer's part](newcomer-ends-detour.md) was mended. It has shown in the model of peers, and was not tried with daemons.

## Cause

A [moved home](moved-in-the-home.md) takes its detour only if most peers fail to reach its forwarded port. It also needs two thirds of them to see its packets leave by one other port, and newcomers that call first see the forwarded one. So the older peers can stay shut out once a third of the network is new to the router.

## What is left to try

No fix was attempted. The node could announce to each peer the port that this peer sees, but would then sign for a port on one peer's word. Flushing the router's flows removes the cause.

## Test

`TestAMovedHomeIsSampledByAMinorityOfOlderPeers`, which is expected to fail.
