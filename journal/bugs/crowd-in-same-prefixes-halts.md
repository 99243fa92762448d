# A crowd inside the network's own prefixes halts nodes when it leaves

Open. The halt of minutes is fixed, and a refusal of about 25 s remains. Found by a tester of serving.

## How it showed

Nodes joined while each of 3,000 prefixes had six guests, and refused for up to 116 s when those left. Among 6,000 it was 6 minutes.

## Cause

All four places of a prefix can hold guests. Only draws removed them.

## Fix

That of [a crowd under a map](map-crowd-halts.md).

## Tests

`TestTheDeadHideTheLivingForUnderAMinute` has crowds of a third to three times the network, among 100 to 4,900 prefixes. `TestACutAmongCrowdedPrefixesStopsANodeUntilItHeals` has the cut that looks the same.

## Cost

The same.

## What failed, and what is left

The tester's script fails for any refusal of over 5 s, so it still does. A node that joins among guests can't know which host will stay, and a bounded memory can't hold them all. Once they have gone its draws are those of a real cut.
