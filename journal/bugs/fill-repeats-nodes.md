# Among few prefixes with several nodes each, rounds repeat nodes

Open. Found by a tester of the fix for [k9-small-network](k9-small-network.md), which brought it in.

## How it showed

A client took 20 peers four times a second from a daemon, for 90 or 120 s. The table says how many more nodes the pairs among 20 rounds shared than rounds 30 s apart. The manual allows 2%.

| Prefixes, and nodes in each | Peers | Last release | Now |
|---|---|---|---|
| 60, 4 | stand-ins | 2.0 to 3.6% | 11.4 to 13.0% |
| 120, 4 | stand-ins | 2.8 to 4.7% | 13.7 to 14.4% |
| 36, 3 | daemons | 2.9% | 6.0% |
| 36, 1 | daemons | | -0.1% |
| 250, 4 | stand-ins | 2.5 to 3.0% | -1.1 to 1.2% |

## Cause

Under 210 live prefixes, `view/fill.go` fills a round with a random seat, out of turn. Its prefix is as good as a fresh draw, but its holder is not: the client also gets that holder at the seat's own turn. The fix was measured by prefixes only.

## What did not work

The figures are those of the test, whose view never changes, for 60 and 120 prefixes of four nodes. It gives 13.2% and 13.8% as the code is.

- Taking the picked prefix's seat whose turn is soonest, and using that turn. That gave 8.3% and 5.0%, but small rounds between large ones were 15.6% hostile among peers on standby.
- Filling up only when the line is used up. That gave 12.5% and 7.0%, and 2.3% with one node in a prefix, and `TestHostsOnStandbyKeepNoNeighbourOut` failed. Daemons still had 8 to 18%.

So the fill is not the whole cause. The rest is probably that a seat whose prefix the round already has loses its turn. That rule stays, since it mends [a worse bug](standby-tilts-small-rounds.md).

## Test

`TestFillingUpRepeatsTheNodesOfSharedPrefixes`.
