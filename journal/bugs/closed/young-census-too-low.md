# A young node's census is too low, and says that it is exact

Fixed. Found by [trying a lead](../../files-and-gossip-leads.md).

## How it showed

Among 12,000 prefixes under a floor of 4,800, four daemons counted 2 to 5% too few after 40 s, and each stated ±1%.

## Cause

A node stops crawling once it is well over its floor, and gossip takes minutes to bring the rest. Draws can't find what the memory lacks.

## Fix

For 6 minutes the error also has what the memory has gained since the draws, and what the pace of that gain says is left. After 40 s the daemons stated ±5 to 18%, and suggested no floor.

That rule assumed 80 names a second. A real list has 56 to 169 seated peers, but as few as 4 in a flood, and one daemon still counted 11,600 ± 250. So the node now measures the share of news in its latest 32 lists of gossip (`learn/unheard.go`), and the error is at least three times that share. It does so until lists have had six names for each prefix, however long that takes. A serving node's count also no longer becomes firm by age alone, while its error is 3% more than chance can give.

## Tests

`TestANewcomerKnowsHowMuchItHasYetToHearOfAtAnyPaceOfGossip`, `TestANewcomersCensusIsTrueOrUnsureAtAnyPaceOfGossip` and `TestANewcomersIntervalHoldsThePrefixesThatItHasYetToHearOf`. All 66 intervals of six daemons held the truth, but so did those of 0.8.1 in that run. So only the models show the gain.

## Cost

A young node's count is firm up to 80 s later. With a flood's short lists that can be an hour, unless the node lacks prefixes.

## What failed

At first a crawl's lists counted too. A sector that the node has read has no news, so daemons stated 11,533 ± 215.
