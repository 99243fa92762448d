# A neighbour of a go-ethereum server can relay to the owner of a key that it publishes

Open. Found by reading, while [the adapter's holes](../../geth-own-connections.md) were closed. It was so before too.

## How it shows

A hostile neighbour publishes an honest server's key, and passes the bytes on to it. If the victim has no connection to that key yet, its only one then runs through the liar, who can't read or forge but can stall. If the owner is a neighbour too, its slot stays empty until the liar loses its own. So attackers get no more outbound places than slots, but each of their slots can cost one honest connection.

## Cause

RLPx does not bind a key to an address, and a server has one connection for each key. The libp2p adapter asks the host for its node's ID over the connection, but a started `p2p.Server` takes no further protocol.

## What is mended

A key in `StaticNodes` or `TrustedNodes` is dialled only at the address that it has there.

## Not built

Hanging up on a connection that does not lead to the publisher's address would let any published key end another's connection again.

A fix to try: the server's key signs its node's ID, and the node publishes that as its service key, from which the key can be recovered. A liar can't make that for its own node. It changes `geth.ServiceKey`, and helps only once keys of the old form are refused.

## Test

`TestALiarThatRelaysDoesNotKeepAServerFromAnHonestNeighbour`, expected to fail.
