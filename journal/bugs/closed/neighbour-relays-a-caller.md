# A liar who is a neighbour can relay what is sent to a caller

Fixed. Found by reading the fix of [the relayed mesh](gossip-mesh-relayed.md).

## How it showed

A host's hostile neighbour published the ID of one of the host's callers, and dropped what it relayed. In a test the caller got no block. By arithmetic, attackers in a tenth who all name one victim sit between it and all eight of its neighbours about once in a hundred.

## Cause

The host had two connections to one ID, and either could be the relayed one. A node named its host, but no host named its node.

## Fix

A host answers `/peersample/node/1` with its node's ID. A neighbour counts only if its host names it, or does not speak that protocol. A relay can forge neither answer. A host that does not speak it is asked again every 10 s, as it may only be starting.

## Tests

`TestALiarThatIsANeighbourRelaysNothingThatIsSentToACaller`.

## Cost

One round trip for each new link. A host that two nodes publish is a neighbour only through the one that it gossips with. A host of 0.7.1, or one whose source is neither a node nor a daemon's client, names no node and so lacks this protection.

## What failed

Preferring the caller's connection only moves the hole, as the caller's own hostile neighbour may relay that one. Sending on both is not possible: gossipsub keeps one incoming stream for a peer.
