# A liar that relayed QUIC carried an honest host's votes

Fixed in d37953f. Found by a tester of the chain and the adapter.

## How it showed

A liar published a victim's peer ID, and passed datagrams on to it. Voters that met the liar first used that connection for the victim too. When the liar delayed it, they got none of the victim's 1,480 votes, and the victim none of theirs.

## Cause

The adapter proved the key at the verified IP, closed that connection, and asked the swarm. A swarm returns whichever connection it has to an ID.

## Fix

A poll goes only over a connection whose remote address is the verified IP and the published port. If the swarm has another, the adapter keeps the one that it has dialled itself, beside the swarm. The other end may use that for any protocol, so its streams go to the host's handlers, and count toward the host's limits. `Peer.Conn` gives the connection to applications with a protocol of their own.

In the tester's case every vote came. The same rule covers the dead connection of a peer that has moved.

## Test

`TestARelayCarriesNoneOfItsVictimsVotes`, with a relay in another prefix and one on the victim's own IP. `TestAnAddressThatTheHostHasKeptCarriesNoVotes` and `TestAConnectionBesideTheSwarmServesTheHostsProtocols` guard the paths around it.

## Cost

A second connection to a peer that is connected by TCP, at another address, or from a port that a NAT has changed. The host's notifications, and a gater's checks after the dial, do not see it. The application's own streams may still pass through a relay, as they may in any libp2p network.

## What failed, or was not built

Closing the other connection and dialling again was not built. The liar's address passes the same proof, so each of its samples would close the honest connection.
