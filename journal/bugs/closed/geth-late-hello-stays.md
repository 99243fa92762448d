# One hostile neighbour takes most of a go-ethereum server's outbound places, for good

Fixed. Found by a tester of the connectors.

## How it showed

A neighbour published a new key whenever it was dialled, and sent its hello 24 s late. After 180 s it held 5 or 6 of 8 outbound connections, and kept them when it was no neighbour any more.

## Cause

`geth.Follow` made each neighbour a static peer, and called `RemovePeer` when it had gone. That ends a peer, but not a dial that is in its handshakes. The dial then became a peer that nobody remembered.

## Fix

The adapter dials by itself and hands the server the connection, which it closes when the neighbour has gone, at whatever stage. [The decision](../../geth-own-connections.md) has the options and the costs.

## Test

`TestAttackersHaveNoMoreOutboundPlacesThanSlotsWhateverTheyPublish`.
