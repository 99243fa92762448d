# The limits of a libp2p host cost votes

## The problem

Every test of the adapter ran on loopback, which libp2p exempts from its limits for each address and from its detection of black holes. On public addresses in a network namespace, a review found three losses:

| Case | Loss |
|---|---|
| 12 voters on one address, with `Limits()` | A third of the votes. libp2p allows an address 8 connections. |
| 200 peers, with the default limits | 17% after 210 s. libp2p allows an address one new connection in 5 s, after a burst of 16. |
| 4 of 14 voters dead, or the link cut for 8 s | Newcomers' votes. libp2p stops dialling when 95 of 100 dials have failed. |

Such losses are not even. An attacker has addresses to spare, so the votes that are turned away are the honest ones.

## What we chose

`Limits()` now allows an address 128 connections and 32 new ones a second, which fits 50 voters, and turns both detectors off. `LimitsWith` does the same for an application with limits of its own. A poller refuses to start on a host that still has libp2p's limits for each address, unless it listens only on loopback.

The review's 200 peers lose no vote with `Limits()`. After its cut of 8 s, 34 of the first 35 votes were lost to the detector, as was the application's own dial. Now none is.

The price: 32 addresses can fill the 4,096 inbound connections of the base limit, where 512 were needed. That costs others this node's vote. The node's own polls have room of their own.

## What we rejected

These were reasoned about, not built.

- **Dialling less, so that the default limits suffice.** With N peers and room for C connections, a pair of nodes dials about (160/N)(1 − C/N) times a second. That peaks at 40/C. The default room is about 160 on a machine with 8 GiB, which gives 0.25 against a limit of 0.2, and a smaller machine does worse.
- **A warning for such a host.** It would go on counting a biased vote.
- **A further limit for each /16.** libp2p counts dials out and calls in together. An attacker could use up the limit of a prefix, and so stop our dials to its honest neighbours.
- **Hiding dead peers from the detector,** by a handshake outside the swarm before each dial. That doubles the handshakes, which are most of the cost of polling.

A resource manager does not show its limits for each address, so the poller books 32 connections that it never makes. It cannot see the detectors at all. A host that raises the limits by hand, without `LimitsWith`, must turn them off by hand too.

## Installing the adapter

The adapter required version `v0.0.0` of the library, which only its own `replace` could supply. It now requires a released commit, and keeps the `replace` for builds in this repository, since Go ignores a dependency's. One module for both would need no pin, but would add some 90 modules to the graph of every program that only samples. The cost of the pin is that `go get` of the adapter alone brings the pinned library, so users name both. `.ci/install` builds both ways from a local copy of the repository.
