# One relaying liar carries all of a victim's gossip

Fixed. Found by a tester of the connectors.

## How it showed

One daemon of 22 published the victim's peer ID, relayed QUIC to it, and then delayed that by 8 s. The victim had eight honest neighbours, and got 0 of 41 blocks within 2 s. It now gets 44 of 44.

## Cause

Pollers that sampled the liar gave their swarms a relayed connection to the victim. Gossip proved a neighbour's address on a second connection, closed that, and left the choice of connection to the swarm.

## Fix

Gossipsub sees only [sessions](../../gossip-sessions.md). A neighbour's is on the connection to its verified address, and a caller's on the one that it chose.

## Tests

`TestARelayCarriesNoGossipBetweenAHostAndItsNeighbour`.

## Cost

A connection beside the swarm stays open for as long as its peer is a neighbour.
