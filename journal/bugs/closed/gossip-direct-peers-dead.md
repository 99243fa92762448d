# Gossip sends nothing to direct peers

Fixed. Found by a tester of the clients. It came with [sessions](../../gossip-sessions.md) in 0.8.0.

## How it showed

Two hosts named each other in `pubsub.WithDirectPeers`. They connected, and 0 of 43 blocks came. Now 41 of 41 do.

## Cause

A session began only for a neighbour or a caller, so neither opened the first stream.

## Fix

It also begins when gossipsub itself connects to a peer. That is always one that the application has named, since no peer's advice is followed.

## Tests

`TestDirectPeersGetBlocksWithoutBeingNeighbours`, also after a lost connection.

## Cost

A direct peer has no verified address, so the swarm chooses its connection, as in plain gossipsub.
