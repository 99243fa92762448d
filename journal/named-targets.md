# A stranger counts only for the address that it names

## Problem

A node learns that its address is open when a stranger gets through. It took any stranger for proof of the address that its own packets leave by, and kept one such address for each family. On real routers, dc743fb so made four false statements:

| Case | dc743fb | Now |
|---|---|---|
| [Two nodes behind a router use one port](bugs/closed/neighbour-takes-port.md) | Calls a closed port reachable | Calls it unreachable, and says to give the other node another port |
| [Temporary IPv6 addresses, and a name with both records](bugs/closed/privacy-address.md) | The open address is in no sample after 150 s | Sampled after 0.5 s |
| [Two uplinks](bugs/closed/two-uplinks-flap.md) | The address changes back and forth | No change in 90 readings |
| [A proxy hides all strangers](bugs/closed/proxy-not-named.md) | Not named in 120 s | Named after 9 s |

## Options

| Option | Verdict |
|---|---|
| Count only a knock from the peer that was just asked | The neighbour asks the same peers four times a second, so in a small network theirs pass for ours. Not built. |
| Trust no stranger while the router changes the port | A home whose changed port is open would never be sampled. Not built. |
| Remember only the last address that a stranger named | Anybody could then close an open address, by naming another. Not built. |
| **A ping names its target, and each address has its own record** | Chosen. |

A ping was padded with 18 zeros, which is just the size of an address, and no release reads them. So the wire's version stays. A challenge already named its target.

The host's own addresses, up to eight, each have a record. Behind a router there are two for each family, for the socket's port and for any other. So a record outlasts a new outside address, and nobody can fill a table by naming ports.
The node shows its oldest address that is open. In the vote all its own addresses count as one, since two uplinks had looked like a NAT that scatters packets.

Three guesses went: that IPv6 needs no advertising, that a move to the forwarded port must forget every stranger, and that a proxy shows in how many callers it hides.

One new guess was wrong: that a learned address is always IPv4. The lab carries packets between the families, and in `sim nat` 15 of 400 nodes were never sampled. `TestPeersCanVoteForAnIPv6Address` now covers that.

## What stays

- A ping of an earlier release names nothing, so a node that gets one announces a port that its router has changed, as it did. It does not call that reachable.
- A stranger who gets in at one of a router's ports can still name another, and so have it called reachable. Nothing in the packet shows by which it came. The port is still the one that peers have voted for.
- A Pull or a Query no longer counts as a stranger. Its sender has pinged or challenged first.
- A host's address that has been replaced is shown for 20 s more.

## A second reading

- **A stranger at an open IPv6 address could have a closed IPv4 port called reachable,** by naming it. dc743fb kept the families apart. A target now counts only if a packet for it could have come that way (d957e160).
- **One peer of an earlier release brought the first case back.** Ignoring its pings would leave a home with an open, changed port unsampled among such peers. So they let the node announce that port, and `status` waits for a caller that names it.
- **The first case has no open address for the peers that exist.** The router's table gave the forwarded port's flows with all 14 to the neighbour.
- **The advice for it did not work.** With the neighbour on another port, the node was still unsampled after 240 s. After a flush of the router's table it was sampled at the forwarded port in 19 s. The advice now says to restart the router.

A ping names only the host to which it is sent, so it gives nothing away. A target opens an address, but never proposes one that is not the host's own. `sim nat` kept every promise at 400 nodes with the seeds 90417, 55203 and 7781. Daemons of dc743fb and of this release verified each other in both families.

The changed tests are as strict. That of the proxy is stricter, since the old one hid even the peers that the node had called.
