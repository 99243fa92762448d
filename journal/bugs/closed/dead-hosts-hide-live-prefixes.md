# When three quarters of all hosts leave, live prefixes count as lost

Merged into [a crowd inside the network's own prefixes](../open/crowd-in-same-prefixes-halts.md): either way the node knows no host that stays. A newcomer now [reads four lists of each sector](../../reading-twice.md), and the modelled young nodes below no longer refuse. A tester of serving saw it once, and one who kept a record of faults repeated it.

## How it showed

Four minutes after nodes had joined, three of each prefix's four hosts left. They counted 9,000 of 11,000 prefixes, and refused for up to 44 s.

## Cause

The tester read it as the fourth host being asked too late. More likely the nodes had yet to hear of the host that stayed: a modelled node that knows all four serves throughout. So did seven of eight real daemons that had run for 20 minutes. The eighth refused for 18 s, on a busy machine, which was not traced.

## Fix

A node that knows no live host in a prefix can't draw it, so attackers gain as they do in a cut, and it must refuse until lists have named one. It now [sets its memory aside at once](../open/crowd-in-same-prefixes-halts.md) if the prefixes that answer have been thinned out. The tester's daemons refused for 11 to 13 s, for 28 to 40.

That misses prefixes whose only host has moved. With seven tenths of 19,000 at new addresses, a modelled node refused for 98 s, since it made no crawl in the first 2 minutes of a cut. It now does once lists have brought new hosts for a tenth of the prefixes that it needs, and is back after 51 s.

The tester's reading was a second cause. A try counts as silent after 4 s, but a serving node could ask a draw's fourth host as late as 3.75 s, and a sounding had no last call at all. Both now ask all that are left after 2.25 s. Of 20 modelled nodes with uneven steps that knew every host, among resting peers:

| Asked by 2.25 s | Stopped | Of 300 in a loss of a quarter among crowds | Mean time to notice a cut to 10%; 50%; 68% |
|---|---|---|---|
| Only in a halt | 7 | 5 | 5.3; 7.3; 11.4 s |
| Every draw, as in 1b6f66f2 | 9 | 0 | 5.3; 7.3; 11.2 s |
| **Every draw and sounding** | 0 | 2 | 5.3; 7.3; 11.2 s |

## Tests

`TestAServingNodeWithUnevenStepsAsksTheLastHostOfAPrefixInTime` has the late turns. `TestThreeDeadHostsDoNotMakeALivePrefixCountAsLost` has the node that knows them all, and `TestANodeFindsMostOfItsPeersAtNewAddressesWithinAMinute` the move. `TestANodeThatKnowsOnlyHostsThatHaveLeftRefusesForAsLongAsAJoinTakes` shows what is left.

## Cost

Attackers who are over a third of what a cut leaves can feign both signs. That costs the node a crawl, and its heal is then that of a restart.

## What failed, and what is left

452dac74 asked all the other hosts together after 1.5 s. The counts of real daemons stayed the same, so it was taken back. The tester was right about a halt, though, where [the fourth host was asked too late](crowd-loss-called-split.md).

82ada271 let every node crawl after 20 s of a cut. Behind a thin link that took the requests served from over half to 16%.

1b6f66f2 had [a renewal](crowd-loss-called-split.md), and asked all of a prefix's hosts by 2.25 s even while the node served. None of the tester's eight daemons then refused, in one run, and 15 of 40 modelled nodes were spared. But in a loss of a quarter among crowds 4 of 100 nodes stopped, for 2 before, and `TestChallengesToLostCrowdsHoldBackNoDrawThatIsNeeded` failed. That was chance, as the table shows. Asking early only once hosts are seen to thin out spared no more daemons.

Earlier turns do not help a node that knows no live host in a prefix. On two overloaded cores, twelve daemons of 4 minutes' age, which also lost 12% of 12,500 prefixes, all still refused for 8 to 10 s. So do all modelled nodes of 30 s, which know the host that stays in 69% of the prefixes.
