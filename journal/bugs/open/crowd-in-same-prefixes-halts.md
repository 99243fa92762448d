# A crowd inside the network's own prefixes halts nodes when it leaves

Open. The halt of minutes is fixed, and a refusal of about 10 s remains, which is no longer than a newcomer's. Found by a tester of serving.

## How it showed

Nodes joined while each of 3,000 prefixes had six guests, and refused for up to 116 s when those left. Among 6,000 it was 6 minutes.

## Cause

All four places of a prefix can hold guests. Only draws removed them.

## Fix

That of [a crowd under a map](../closed/map-crowd-halts.md), which first waits 15 s for a cut to heal. But a cut takes whole prefixes, while leavers also thin out those that still answer. So a node that is cut off does not wait if a third more of its answers than usual have come from a host other than the first that it asked. The tester's daemons refused for 8 to 11 s, for 23.

A node now also [renews its memory](../closed/crowd-loss-called-split.md) at the first such answers, while it still serves. The daemons still refuse, for 7 to 9 s. With [earlier turns](../closed/dead-hosts-hide-live-prefixes.md#what-failed-and-what-is-left), in 1b6f66f2, three of six did not, and 2 of 40 modelled nodes. Those turns are now the rule, but twelve daemons on two overloaded cores all refused for 8 to 10 s, as did 20 modelled nodes. Those know the host that stays in 48% of the prefixes, so serving on would not be safe.

## Tests

`TestTheDeadHideTheLivingForUnderAMinute` has crowds of a third to three times the network, among 100 to 4,900 prefixes. `TestACutAmongCrowdedPrefixesStopsANodeUntilItHeals` has the cut that looks the same. `TestANodeThatKnowsOnlyHostsThatHaveLeftRefusesForAsLongAsAJoinTakes` bounds what is left.

## Cost

The same.

## What failed, and what is left

The tester's script fails for any refusal of over 5 s, so it still does. The first sign takes 2 s, and lists and their audits as long again, by when the draws have mostly shown the shortfall. Shorter steps during a renewal gained nothing on six seeds. A node that joins among guests can't know which host will stay, and a bounded memory can't hold them all. With four places for seven hosts it is left with 57% of the prefixes, among which a hostile tenth has over 16%, so it must refuse. More places would only take a greater crowd. What remains is the time of a crawl and a proof, and a proof alone takes over 4 s.

At first the usual share of such answers began at zero, so a node that started among many dead hosts set its memory aside when its own link failed. `TestDeadHostsGetFewRepeats` showed that.
