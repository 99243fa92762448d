# A forwarded port stays "not known" where knocks show nothing

Open. Shown with daemons by a tester of homes. 0.8.0 had no probe, and said reachable.

## Cause

A firewall lets UDP pass only at the node's own port, so the [probe](address-filter-passes-for-open.md) gets no reply. In a network too small to have strangers, the one port then gets the same packets whether it is forwarded or the router filters by address. The node is sampled all the same.

A tester of two fixes showed that each adds a case, which 0.8.1 called reachable after 13 s. In both, a closed port gets the same packets, and 0.8.1 called that reachable too.

- The router filters by address, and [the host has a firewall](host-firewall-fools-probe.md). Without one it was "not known" already.
- The node's packets leave by another port, so [it needs a knock](unforwarded-stays-reachable.md), and every peer's firewall drops the knocks that it sends.

## Why it stays

A probe without a reply could clear the router, but a closed home would then be [called reachable](host-firewall-fools-probe.md). Nothing was built.

## Test

`TestAForwardedPortIsConfirmedThoughNoProbeGetsAReply` and `TestAForwardedPortIsConfirmedWhereKnocksShowNothing`, which are expected to fail.
