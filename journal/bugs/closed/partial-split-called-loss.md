# A split in which nodes miss a seventh is called a loss

Fixed. Found by a tester of the publishers.

## How it showed

Two sides each missed 14% of the other's prefixes. Half of the comparisons said `loss`, and `network update` confirmed a floor of 6,765 among 9,600.

## Cause

A split needed surely over a tenth, but anything surely under a fifth counted as the same.

And a census listed only the prefixes that had answered it. Two halted nodes among 27,000 have about 200 of those in common, give or take 14, so a tenth fewer does not show.

## Fix

Both verdicts use the tenth, and what lies between is `unsure`. So are counts that differ by over a tenth, but not surely.

A census also lists every prefix that its node remembers, and whether that was silent. A prefix of the other side is either unknown, which needs no draw, or silent when drawn. Of 200 common draws a loss has none silent and such a split 20, which is plain. The margin among 27,000 went from 14 points to 3.

## Tests

`TestNodesThatMissOverATenthAreNeverSaidToReachTheSame`, `TestChanceHidesNoPartialSplitOfAVeryLargeNetwork` and `TestALossInALargeNetworkIsCalledOne`. The tester's script now gets 58 `split` and 5 `unsure`. Real daemons called a loss of 18,000 of 45,000 prefixes one as soon as their counts were firm.

## Cost

A census grows by about 3 bytes for each prefix. Those of 0.7 lack the list, so in a large or mapped network they can stay `unsure` until their nodes are upgraded.

## What failed, and what is left

With the tenth alone, a tester of maps showed that a plain loss among 10,000 or more stayed `unsure` for good. Letting full windows agree if each seemed to miss under a twentieth then called up to 12% of such splits a loss. A longer window would have taken 20 minutes, in which churn looks like a split.

A verdict still rests on a 95% interval, so a split of barely over a tenth can pass for one of just under it.
