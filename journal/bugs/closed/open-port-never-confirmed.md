# A forwarded port stays "not known" where knocks show nothing

Fixed at the third attempt, by [giving no verdict](../../status-says-what-it-saw.md). Shown with daemons by a tester of homes. 0.8.0 had no probe, and said reachable.

## Cause

A firewall lets UDP pass only at the node's own port, so the [probe](address-filter-passes-for-open.md) gets no reply. In a network too small to have strangers, the one port then gets the same packets whether it is forwarded or the router filters by address. The node is sampled all the same.

A tester of two fixes showed that each adds a case, which 0.8.1 called reachable after 13 s. In both, a closed port gets the same packets, and 0.8.1 called that reachable too.

- The router filters by address, and [the host has a firewall](host-firewall-fools-probe.md). Without one it was "not known" already.
- The node's packets leave by another port, so [it needs a knock](unforwarded-stays-reachable.md), and every peer's firewall drops the knocks that it sends.

If no peer at all can knock, a home that forwards the node's own port and meets no stranger fares worse. Among 11 daemons it was called unreachable, and was not sampled in 140 s. With two other homes that could knock, all of 20 sampled it within 61 s.

## Why no verdict can be right

Only a packet from an address or port for which the router has no flow can tell an open port from a closed one. In each case none can come, so any rule that calls the open home reachable says the same of a [closed one](host-firewall-fools-probe.md). A newcomer to the network is such a sender.

## What failed while there was a verdict

A peer learns from the kernel that its own firewall has dropped a knock. Both attempts use that, and were tried with a script (`journal/finds/knockless-peers.py` at eae55c50).

- 254bc787 has such a peer say OnePort. The open port was called reachable after 14 s. But so was a closed one, 150 s after its rule was deleted.
- e4078dda has it say both Knocks and OnePort, so that a home is announced among such peers but needs as much proof as before. No closed home was called reachable. But where a few peers could still knock, an open home lost its "reachable", and a closed one was announced and lost its "unreachable".

## Fix

`status` no longer says whether a port is open. That also ends the objection to both attempts, so a peer now says OnePort while its knocks get no replies, and homes among such peers are announced untested. It goes by replies and not by the kernel's error, since a firewall on another machine gives none.

With the same script, all of 20 daemons sampled the open home within 12 s of its port's being forwarded.

## Cost

A closed home among such peers is announced too, as it is among peers on a custom `Transport`. Peers of 0.8 say that they knock whatever their firewalls do, so over two thirds must have upgraded.

## Tests

`TestAForwardedPortIsSampledThoughNoKnockComes` and `TestANodeSaysThatItKnocksOnlyWhileItsKnocksArrive`.
