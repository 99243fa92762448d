# In the first seconds of a loss, the census and a refusal's count are wrong

Open for the first 2 to 8 s, in which a node has too few tries to tell. The rest is mended. Found by [a second reader of the tests](../../changed-tests/census.md).

## How it showed

Up to 7 s after a loss, a census said 44 ± 0 of 28. Just after a cut, a refusal's `have` was as low as 6 of 12. A smaller loss in a larger network was missed for 15 s, which nobody had measured.

## Cause

A request that has no answer yet looks the same whether its peer is slow or gone. A draw takes 3.5 to 6 s to count as missed, so the census leaves out those of the last 6 s. It then needs enough of the others to be sure of a change.

A node must refuse as soon as a few seconds of draws show too few prefixes. `have` was the lower of two counts from those, one of which had been picked for being the worst.

## What was mended

We meant to count the misses that are already known, which would have taken 2 s off. But most answers come within a second, so their lack is evidence long before any miss, and the gate already goes by that to begin its soundings. The census now asks the same function whether the tries of the last 20 s speak against its count. If so the count stands, its error reaches down to those tries, and it is not firm. So no floor is advised on a doubt, and nothing is sent or kept for it.

The share of the censuses whose interval lay over the truth, in the simulator, before and after:

| Prefixes | After 2 s | 4 s | 6 s | 8 s | 12 s |
|---|---|---|---|---|---|
| 48, then 39 | 100, 77 | 100, 17 | 68, 8 | 2, 2 | 0, 0 |
| 48, then 29 | 100, 5 | 100, 0 | 35, 0 | 15, 0 | 3, 0 |
| 48, then 14 | 100, 6 | 100, 0 | 68, 0 | 75, 0 | 6, 0 |
| 320, then 262 | 100, 90 | 100, 45 | 100, 16 | 100, 6 | 57, 3 |
| 320, then 192 | 100, 12 | 100, 3 | 78, 1 | 1, 0 | 2, 2 |

[Real daemons](../../finds/census-after-a-loss.py) that lost 8 of 29 peers counted too many for 5.9 to 12 s, and now do for 2.6 to 7.4. The median fell from 6.4 s to 3.6, in one run each.

The third row also needed a second change. A short run of draws that began just before a cut counted some of both sizes, so a node's refusal now overrules such a run too. The first and the last two rows were measured without that.

`have` now counts all the tries since the cut. At the first refusal, on 100 seeds in the core's model:

| Prefixes left | Before: range, and RMS error | Now |
|---|---|---|
| 100 of 300 | 48 to 118, 14% | 72 to 120, 10% |
| 1,000 of 3,000 | 505 to 1,229, 18% | 694 to 1,266, 12% |

## What failed

- The first version held the tries to a count that was made one by one. With 15% of all packets lost, that doubted 3.3% of the censuses.
- Where a small memory has itself shown the cut, the tries' start is not known. To count them all gave 31% too many among 6, so `have` is as before there.
- To raise `have` to the distinct prefixes that have answered gave up to 24 of 12, for the same reason.

## Cost

Without a loss, 1 of 2,000 censuses or fewer is now doubted for some seconds on usual links, and about 1 in 100 where 15% of all packets are lost. A link that has just slowed does the same. The timer then tries again later.

## What is left

A try tells something only after 1.5 s, and it takes some dozens to tell a loss of a fifth from chance. To cover that time an interval would have to be that wide always. On a slow link the tries must still settle. The census errs upwards meanwhile, so it suggests no lower floor.

Two other reports are no faults. On a link that lost 40% of its packets, the truth was outside 2 of 132 intervals, which are of 95%. And attackers who stay silent to a node are not live there, as [the threat model](../../../docs/threat-model.md#the-floor) says.

## Tests

`TestACensusDoubtsItsCountWithinSecondsOfALoss`, whose check of the first second is expected to fail. It replaces a test of that on a model without open tries. reach/fallen_test.go has the two counts.
