# After a split, `status` and refusals quoted twice the true count

Fixed. The lag of 25 s and the bias of the first counts were mended first. Those counts can still be far out by chance, so no message quotes one any more. Found by the project's own readings, and confirmed by a tester of stress on 30 daemons, who saw 20 for 9.

## Cause

A proof that the tries end also drops the tries from before the cut. But a small memory forgets the lost before the tries disprove anything, and that way of refusing dropped none. So the count was the memory's size, until the estimate's window of 28 s had passed.

## Fix

That way too keeps only the tries from the start of the shortfall. It can't bring a proof sooner, and costs no packet.

The first try began exactly at the shortfall, which begins with bad luck, and failed `TestStatedReachDoesNotOvershootInACut`. So the count begins half a second earlier. In 240 modelled cuts to 9 of 29 prefixes, and 720 of 60 prefixes:

| The count begins | Quoted 5 s into the refusal: median; most | At 15 s | Stated reach over 10 points too low |
|---|---|---|---|
| As it did | 21; 23 | 19; 20 | 0 |
| At the shortfall (not kept) | 9; 12 | 9; 11 | 2 |
| **Half a second earlier** | 12; 14 | 10; 11 | 0 |
| A second earlier | 13; 16 | 11; 12 | 0 |

The very first refusal still quoted the estimate, which rests on settled tries and allows for their bad luck. On a usual link it now quotes the tries that were still open at the verdict, and later ones. Those were made after the cut, and were not picked for their luck. In 150 modelled cuts each:

| Left | The estimate: least; median; most | With the open tries (not kept) | **The open tries alone** |
|---|---|---|---|
| 9 of 29 | 16; 20; 23 | 9; 12; 16 | 5; 9; 14 |
| 20 of 60 | 18; 35; 43 | 18; 25; 32 | 11; 20; 29 |
| 100 of 300 | 85; 120; 161 | 52; 96; 133 | 60; 95; 132 |

`status` and a round's reach still went by the estimate, and so said 19 for 9 and 34 for 20 at the first refusal. They now go by those later tries too, and on a slow link do once those have settled. The medians are 11 and 24, since they allow for bad luck. Lowering the estimate itself also changed the pace of draws, and two tests of starts in a loss failed, as they do on some other seeds without it.

## No count is quoted

A refusal says "too few live prefixes in reach, need 240", and `status` says "too few live" in a cut and under the floor. The census counts, and states its error. Programs still get `have` and `livePrefixes`, and the API says that `have` is rough just after a cut.

Quoting the count again after half a minute was not built. It would still be off by several percent, and a second cut would bring the bug back.

## Why no count is firm then

The first counts rest on a few seconds of tries, and err either way by chance. More would delay the refusal, which itself is right. No count can be exact then. Since [soundings begin sooner](../open/k21-late-notice.md#since-open-tries-count), the three cuts above quote at most 12, 23 and 120. A deeper one is noticed before many are made, and quotes up to 75 for 45 of 300. A round's reach has the same luck. On a full uplink it is low because answers really are lost.

Two ways to use more of the tries failed. These are the least, the median and the most of 150 first refusals:

| Tries | 45 of 300 | The same, with peers 750 ms slower | 20 of 60, with such peers |
|---|---|---|---|
| **The open ones, from an age of 1.25 s** | 25; 44; 75 | 25; 45; 70 | 17; 19; 24 |
| Also the settled ones (not committed) | 20; 44; 68 | | |
| From an age of 0.75 s (0251406c) | 29; 45; 58 | 24; 39; 51 | 12; 15; 18 |

The last trades chance for a bias, since slow peers have yet to answer.

The census needed more draws to find a cut than its node did, so in the first 20 s only three fifths of its intervals held the truth. It now drops a count that the node has disproved (`TestACensusIsNotBehindItsNodesRefusal`). Until the node refuses, it tells of the past, so the three fifths of those 20 s have not risen. The counts of 4 ± 2 and 1 ± 2 for 9 fit [a false step](census-false-step.md), which is fixed.

## Tests

`TestSmallNetworkCountsWhatACutHasLeft` and `TestFirstRefusalOfACutUsuallyQuotesAboutWhatIsLeft` for the fixes, and `TestFirstRefusalsOfACutQuoteNoCount`, `TestNoCountIsQuotedInACut` and `TestStatusQuotesNoCountInACut`.
