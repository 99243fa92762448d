# A young node's census is too low, and says that it is exact

Open. Most intervals now hold the truth, but one can still end 1% under it. Found by [trying a lead](../files-and-gossip-leads.md).

## How it showed

Among 12,000 prefixes under a floor of 4,800, four daemons counted 2 to 5% too few after 40 s, and each stated ±1%.

## Cause

A node stops crawling once it is well over its floor, and gossip takes minutes to bring the rest. Draws can't find what the memory lacks.

## Fix

For 6 minutes the error also has what the memory has gained since the draws, and what the pace of that gain says is left. After 40 s the daemons stated ±5 to 18%, and suggested no floor.

## Test

`TestANewcomersIntervalHoldsThePrefixesThatItHasYetToHearOf`.

## Cost

A young node's count is firm up to 80 s later.

## What is left

Of four daemons' 24 intervals, 19 held the truth. The others were all of one, which counted 11,600 ± 250, and so suggested 77.5% for 80%. The rule assumes 80 names a second, and those stand-ins' gossip has 24. A real list has 56 to 169 seated peers, but as few as 4 in a flood. Real peers were not measured. A comparison takes the median, and so outvotes such a node.
