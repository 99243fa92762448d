# A split in which nodes miss a seventh is called a loss

Open from about 10,000 prefixes in reach, and fixed under that. Found by a tester of the publishers.

## How it showed

Two sides each missed 14% of the other's prefixes. Half of the comparisons said `loss`, and `network update` confirmed a floor of 6,765 among 9,600.

## Cause

A split needed surely over a tenth, but anything surely under a fifth counted as the same.

## Fix

Both verdicts use the tenth, and what lies between is `unsure`. So are counts that differ by over a tenth, but not surely.

## Tests

`TestNodesThatMissOverATenthAreNeverSaidToReachTheSame`.

## Cost

A large network may need more draws before its censuses say `loss`.

## What failed, and what is left

A tester of maps showed that a plain loss among 10,000 or more then stayed `unsure` for good: a halted node's 5 minutes of draws leave a margin of 7 to 15 points. So censuses with full windows also agree if each seems to miss under a twentieth, and surely misses under a fifth. By arithmetic, one comparison of a split of a seventh then says `loss` about 4% of the time among 12,000 in reach, and 12% among 27,000. Only more draws would end that, which was not tried.
