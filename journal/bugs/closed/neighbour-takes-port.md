# A node whose neighbour uses its port calls a closed port reachable

Fixed. The case is after issue 830 of slackhq/nebula.

## Cause

Two nodes behind one router listen on 7946, which is forwarded to the second. The first has called every peer from that outside port, so the second leaves by another. The knocks that the first asks for are forwarded to the second, which took them for proof of its own port.

## Fix

[A ping names its target](../../named-targets.md).

Nobody in a small network can sample it at the forwarded port, since the router sends each peer's packets to the neighbour that has called that peer. So `status` tells it to take another port.

That holds with `advertise` too. Nothing that the node sends can free the forwarded port, since the neighbour renews each flow itself. [The tester's script](../../changed-tests.md#proofs-of-an-address) for that case was wrong to ask for it.

## Test

`TestStrangersAtTheForwardedPortDoNotOpenAnother`.
