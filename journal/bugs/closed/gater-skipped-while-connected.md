# The adapter dials a banned peer to which the host has a connection

Fixed. Found by a second reader of [side-dial-skips-gater](side-dial-skips-gater.md).

## How it showed

A host that had banned a peer, and was still connected to it through a relay, dialled its verified address and polled it.

## Cause

We asked the gater by a dial that could not succeed. But the swarm returns any open connection before it asks.

## Fix

We read the swarm's gater by reflection, and ask it. `poller.Limits` could have handed it over, but a gossip host need not use that.

## Tests

`TestAConnectionByAnotherRoadOpensNoWayPastTheGater`.

## Cost

It depends on the name of a private field of go-libp2p. If that changes, no connection is made beside the swarm, and the tests of relays fail. A ban still ends none of the swarm's own connections, as in libp2p.
