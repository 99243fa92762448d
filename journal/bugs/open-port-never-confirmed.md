# A forwarded port stays "not known" on a host that may use no other

Open. Shown with daemons by a tester of homes. 0.8.0 had no probe, and said reachable.

## Cause

A firewall lets UDP pass only at the node's own port, so the [probe](address-filter-passes-for-open.md) gets no reply. In a network too small to have strangers, the one port then gets the same packets whether it is forwarded or the router filters by address. The node is sampled all the same.

## Why it stays

A probe without a reply could clear the router, but a closed home would then be [called reachable](host-firewall-fools-probe.md). Nothing was built.

## Test

`TestAForwardedPortIsConfirmedThoughNoProbeGetsAReply`, which is expected to fail.
