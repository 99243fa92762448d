# The go-ethereum adapter makes its own connections

## The problem

`geth.Follow` told the server of each neighbour by `AddPeer` and `RemovePeer`. Both go by a key that any neighbour can publish, and neither reaches a dial that is under way. So a neighbour could [keep places](bugs/closed/geth-late-hello-stays.md), and [have any peer hung up on](bugs/closed/geth-liar-kicks-trusted.md).

## Options

Only the last was built. The others were ruled out by reading go-ethereum v1.17.12.

| Option | |
|---|---|
| Keep static peers, and at each event hang up on outbound peers that lead to no neighbour | It ends the late hello. But a static entry can only be deleted by `RemovePeer`, which ends any connection with the key, and the server does not say which entries are the operator's. A liar's dial also holds the key's one entry, and its 35 s of history |
| Give neighbours as `DialCandidates` | A server with `NoDiscovery` reads none. They must be set before it starts, and a dial still can't be called off |
| Dial, and call `SetupConn` with the flag of a static or a dynamic dial | The server then counts its dials as used up, and no longer dials a peer of `AddPeer`. The flags have no exported names |
| **Dial, and call `SetupConn` with no flag** | The peer is outbound, and counts toward `MaxPeers` only. Closing the socket ends it at any stage |

So each slot has one goroutine and at most one socket, and attackers can't have more places than slots. The property test has real servers in virtual time, with `MaxPeers` of 6 to 50, an outage of the honest ones, and Sybils, trusted, static and added peers beside them. Over 100 seeds attackers had the slots of 3,136 of 15,600 places, and connections in 1,085. At no look did they have more connections than slots. [The handover](bugs/closed/gossip-restart-drops-blocks.md) came later, and can add 10 s to a term. With a fifth of the slots hostile, terms of 5 minutes and all honest servers down, that gains attackers 0.5 to 0.6 points (`TestHandoversGainAttackersUnderTwoPointsOfThePlaces`). The slots there are drawn by the test: that a node's are fair is for [its own tests](neighbours.md).

[The attack of 15 minutes](other-stacks.md#go-ethereum) was run once more, on a busy machine: 76 of 700 outbound connections were hostile (10.9%), against 141 of 182 with discv5.

## What it costs

- The adapter now has what the server's dialer had: `NetRestrict`, the pause between calls, and the meters of traffic. The server's counts of dials leave neighbours out.
- Neighbours no longer show as static. So the `eth` package may drop one at random every few minutes, as it does any peer. The adapter dials it again.
- A peer of `AddPeer` comes on top of the neighbours, and takes a caller's place.
- A server that has an IP address in `StaticNodes` or `TrustedNodes` is dialled as a neighbour only there.

## What a tester found in the first form

- A neighbour that was trusted by its key alone, or by a name, was never dialled. It now is: `TestANeighbourThatIsTrustedWithoutAnAddressIsDialled`.
- The gate counted the former neighbours of a handover, and so dismissed up to four callers at each restart of a daemon. They now use the free places, and new neighbours book theirs before they dial, since a refused call costs 35 s: `TestAChangeOfAllNeighboursCostsAFullServerNoCallerAndLittleTime`.

## What is left

A neighbour that publishes another's key [can still relay to its owner](bugs/open/geth-relay-takes-key.md), unless the servers have `geth.Protocol`.

These are a tester's leads, by reading, and were not run:

- A dismissed caller keeps the server's place for up to 20 s if a write to it is stuck. Four such fill the free places.
- During a handover a full server refuses callers, for 10 s. A dial to a dead neighbour keeps its booking for 15 s.
- The handover keeps the four earliest former links, whether or not they are connected.
