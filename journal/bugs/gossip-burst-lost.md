# Gossip loses much of a burst

Fixed for bursts of up to some hundreds of messages. A lead from a tester of the connectors.

## How it showed

Among 18 hosts that each published 100 messages at once, 36% of the deliveries never came. Plain gossipsub lost 39%. Now none is lost.

## Cause

Gossipsub queues 32 messages for a peer, and 32 to be validated. It announces nothing to its mesh, and here a caller's announcements are ignored, so nobody asked for what a queue had dropped.

## Fix

Both queues hold 512, unless the application gives another size.

## Tests

`TestABurstFromAHostThatIsNobodysNeighbourArrivesWhole`.

## Cost

A slow peer or a flood can keep sixteen times as many messages in memory. Peers' queues share theirs. A burst that outgrows the queues is lost as before.
