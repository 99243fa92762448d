# An address that is closed after it was announced stays counted

Open. It is what [the fix for closed addresses](../closed/closed-addresses-lock-newcomers-out.md) leaves, by reading and in the model of one node.

## How it shows

In a network of under 4,096 prefixes, a node's own calls keep a hole open for every peer. So if its port is closed once peers remember it, they go on verifying and counting it. If over a quarter of a network's prefixes are so, a newcomer that those nodes do not call can't reach the stated size, and refuses. The cure is to open the ports, or to stop those nodes and accept the loss.

## What was not tried

The node knows after two minutes that its test has failed, and could withdraw. But sizes never fall by themselves, so that would turn a lock-out of newcomers into a halt of everybody.

## Test

`TestAnAddressThatIsClosedLaterIsStillVerifiedThroughItsHoles`.
