# A node that publishes a go-ethereum server's key can relay its connections

Open unless both servers have `geth.Protocol`. Found by reading, while [the adapter's holes](../../geth-own-connections.md) were closed. A tester of that fix then showed that it is much worse than we had written. It was so in 0.9.1 too, by the code.

## How it shows

Two hosts of 25 published a victim's key, and passed the bytes on to it. Its honest neighbours dialled them, so the victim found those connected already, and reached 10 to 14 of 15 only through the liars. A relay can't read or forge, but it can stall or hang up. A peer that the victim had in `StaticNodes` and `TrustedNodes` was taken in the same way once it had restarted.

We had thought only of a liar that names a neighbour's key, which costs one connection for each hostile slot.

## Cause

RLPx does not bind a key to an address, and two servers have one connection.

## What is mended

`geth.Protocol` has each server name its own node, and the one that it has dialled. Both hang up if those differ, or if the other says nothing for 5 s. With [that line](../../finds/geth-protocol.patch) in the tester's program, none of 14 neighbours was relayed, and the listed peer was reached at its own address in 8 looks of 8. Without it both cases still show.

A server takes no protocol once it has started, so the application must add it, and `Follow` warns if it has not. A peer without it is accepted, since a release works beside the one before.

## What is left

- `Follow` could refuse a server without the protocol. That stops every program that follows the manual of 0.9.1, and does nothing about peers without it. A later release can do both.
- A relay that stalls holds a key for 5 s at each dial. Three liars among one host's neighbours could take turns. That was not tried.

## Other options

| Option | |
|---|---|
| Hang up on a connection with a neighbour's key that comes from another address | It needs no change of the application. But the server can't tell an honest neighbour and a relay from a lying neighbour and an honest caller, so any neighbour could have callers hung up on again |
| The service key is the server's signature of its node's ID | It fits in 64 bytes, but 0.9.1 could not dial such a server, and liars would publish the old form |

## Tests

`TestNoRelayKeepsTwoServersFromTheirOwnConnection` and `TestTheProtocolCostsNoHonestConnection`. `TestALiarThatRelaysDoesNotKeepAServerWithoutTheProtocolFromItsNeighbour` is expected to fail.
