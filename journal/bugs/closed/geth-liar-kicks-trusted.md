# A neighbour can have `geth.Follow` hang up on any peer

Fixed. Found by a tester of the connectors, and by one who tried other projects' bugs.

## How it showed

A neighbour published a trusted caller's key and its own in turns, and the server hung up on that caller 5 times in 150 s. A peer of `AddPeer` that had been a neighbour, or whose key a neighbour had published, was never dialled again: 2 of 6 after three restarts of the daemon.

## Cause

`RemovePeer` goes by the key alone. It ends any connection with that key, and deletes the static entry whoever made it. The adapter spared only other neighbours and `StaticNodes`.

## Fix

The server is told no key. The adapter [closes only connections that it has made](../../geth-own-connections.md).

## Tests

`TestAttackersHaveNoMoreOutboundPlacesThanSlotsWhateverTheyPublish` has the operator's peers keep their very connections. Also `TestAPeerThatTheOperatorHasAddedOutlastsItsTimeAsANeighbour` and `TestANeighbourIsDialledOnlyWhereTheOperatorAllows`.

## The same mistake elsewhere

The recipe for libp2p over TCP called `ClosePeer` with the ID that a neighbour had published. It now closes only the connection that it has opened: `TestANeighbourThatPublishesACallersKeyDoesNotTakeItsConnectionAlong`. Gossip and the poller already did.
