# When three quarters of all hosts leave, live prefixes count as lost

Open. A tester of serving saw it once, and one who kept a record of faults repeated it.

## How it showed

Four minutes after nodes had joined, three of each prefix's four hosts left. They counted 9,000 of 11,000 prefixes, and refused for up to 44 s.

## Cause

The tester read it as the fourth host being asked too late. More likely the nodes had yet to hear of the host that stayed: a modelled node that knows all four serves throughout. So did seven of eight real daemons that had run for 20 minutes. The eighth refused for 18 s, on a busy machine, which was not traced.

## Fix

None. A node that knows no live host in a prefix can't draw it, so attackers gain as they do in a cut, and it must refuse until lists have named one.

## Tests

`TestThreeDeadHostsDoNotMakeALivePrefixCountAsLost` has the node that knows them all.

## Cost

None.

## What failed, and what is left

452dac74 asked all the other hosts together after 1.5 s. The counts of real daemons stayed the same, so it was taken back.

A modelled node that has served for only 30 s last refuses 65 s after such a fault, where a newcomer would serve. Few of its prefixes are full, so it does not [set its memory aside](map-crowd-halts.md). Having every young node do so in any cut was not tried. `TestANodeThatKnowsOnlyHostsThatHaveLeftRefusesForAWhile` shows it.
