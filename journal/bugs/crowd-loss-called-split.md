# A loss that also empties crowded prefixes is counted too low

Open. Found by a tester of the new comparison of censuses.

## How it showed

Of 3,000 prefixes with five hosts each, 40% went, and four hosts of each of the rest. Censuses said `split` for 5 minutes, and then suggested a floor of 1,317 where 1,440 is right. In a loss of 23%, nodes refused for up to 134 s while a newcomer served.

## Cause

A live prefix is silent to a node whose four hosts there have gone, and each node has other such prefixes. A node shed those dead only if it could then have met its floor. The low count is old. The false `split` came with [the comparison by prefix](partial-split-called-loss.md), which sees that the nodes differ.

## Fix

A node now [starts afresh whenever the prefixes that answer have been thinned out](crowd-in-same-prefixes-halts.md). The tester's daemons then said no `split` after the first minute, and suggested 1,431 to 1,448. In the smaller loss they refused for 9 to 13 s.

## Tests

`TestANodeThatKnowsOnlyHostsThatHaveLeftRefusesForAsLongAsAJoinTakes` for that rule, and `TestACrowdThatLeavesSomePrefixesInALossLowersTheCount` for what is left.

## Cost

None more.

## What failed, and what is left

One daemon of eight missed the sign, and counted 1,690 ± 48 for 1,800, so the script still fails. A crowd in only some of the prefixes gives no such sign. The count is then low for minutes, and near a loss of a quarter the node can refuse for as long. A census also keeps its draws from before a fresh start, and so can be a few percent low, or say `split`, just after one.

Shedding the dead of crowded prefixes in every halt was not tried. It would also happen in each real split, whose heal must be measured first.
