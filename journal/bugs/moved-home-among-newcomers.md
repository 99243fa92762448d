# Among many newcomers, a moved home is not sampled by its older peers

Open for a home that starts among them. Fixed where they come while it runs. Found by reading, while [one newcomer's part](newcomer-ends-detour.md) was mended.

## How it showed

[A script](../finds/moved-home-grows.py) moves a home among 10 daemons, and adds 22. This is how often the 10 returned it in 30 s, three minutes later:

| The 22 join | 0.8.1 | Now |
|---|---|---|
| After the move, with `advertise` | 0 | 364 |
| While the home is down | 0 | Not mended |

## Cause

A [moved home](moved-in-the-home.md) takes its detour only if most peers fail to reach its forwarded port, and it left the detour once most did. It also needs two thirds of them to see its packets leave by one other port, and newcomers that call first see the forwarded one.

## Fix

A detour that most peers have called for now lasts while any one needs it. The node asks a peer that has stayed away again every 5 s, until it comes or falls silent. The port must still have two thirds of the vote, and the forwarded one must still work for most. So a liar can't begin a detour or choose its port, and closing the port ends it.

## Cost

A liar can prolong a detour, and the home then stays known at two ports of its own. A detour ends up to a minute later: with daemons its port was last returned about 2 minutes after the old flows were deleted.

## What is left

A home that starts or restarts when a third of the network is new to its router may take no detour. It is still sampled by all the newcomers. Flushing the router's flows removes the cause.

## What failed

- 375dee42 signs for the port that a peer sees, if that peer stays away. Any one hostile peer could then have a node sign for a port of its choice, such as its own behind a shared NAT.
- 918921db signs for a port that a quarter of the remembered prefixes name. In the model 30% of 14 or 40 peers got theirs, and 15% did not, nor half of 1,000. So it gave a quarter of liars what takes two thirds. It also had a home that never moved sign for its closed port (`TestAHomeKeepsItsForwardedPortAloneWhileTheVoteSwings`). No threshold serves the smallest minorities: six liars among 40 send the same packets as six older peers.
- A fresh local port would give all peers one outside port to vote for. It was not built: the forwarded port leads to the old one, so the node would have to serve on two sockets.

## Tests

`TestADetourLastsWhileAnyPeerNeedsIt` fails without the fix. `TestADetourAmongNewcomersEndsWhenThePortIsClosed` and `TestPeersThatStayAwayNeitherBeginADetourNorChooseItsPort` hold its bounds. All pass on 20 other seeds. `TestAMovedHomeIsSampledByAMinorityOfOlderPeers` is expected to fail.
