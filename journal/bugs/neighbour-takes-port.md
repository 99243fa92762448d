# A node whose neighbour uses its port calls a closed port reachable

Fixed. The case is after issue 830 of slackhq/nebula.

## Cause

Two nodes behind one router listen on 7946, which is forwarded to the second. The first has called every peer from that outside port, so the second leaves by another. The knocks that the first asks for are forwarded to the second, which took them for proof of its own port.

## Fix

[A ping names its target](../named-targets.md). The node says that others cannot reach it, and that the other node needs another port and the router a restart.

Until that is done nobody in a small network can sample it at the forwarded port, since the router sends each peer's packets to the neighbour that has called that peer. It used to be sampled at its closed port, by the peers that it had called.

## Test

`TestStrangersAtTheForwardedPortDoNotOpenAnother`.
