# A split in which nodes miss a seventh is called a loss

Fixed. Found by a tester of the publishers.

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
