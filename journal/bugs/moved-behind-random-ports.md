# Behind random ports, a moved home is sampled late

Open. Found by a tester of homes. Among 20 daemons it was first sampled after 203 and 208 s, where 120 are promised.

## Cause

The router's old flows send the peers [to the old machine](moved-in-the-home.md). The detour needs one outside port that two thirds of the peers see, and this router gives each another.

## What was tried

Each peer could reach the node only at the port that it alone sees. Signing on one peer's word [was built, and lets any liar choose a port](moved-home-among-newcomers.md#what-failed). Nothing else was tried. Flushing the router's flows removes the cause.

## Test

`TestAMovedHomeIsSampledBehindRandomPorts`, which is expected to fail.
