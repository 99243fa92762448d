# Where all prefixes are at capped providers, a census can advise far too low a floor

Fixed. The cap is now a number that no floor moves, so the search for a floor under its own cap has gone, and [the census says what it may not see](../../hidden-prefixes.md). Found by a tester of [the fix for a plain loss](census-floor-spirals-down.md).

## How it showed

1,000 prefixes were at 50 capped providers, and a crowd of 3,000 left over a minute. For under a minute, firm censuses of 888 ± 15 then advised a floor of 44, for 800, at about one daemon in five. Before that fix the least was 244.

## Cause

There the count is 1.25 times any floor. So a small shortfall under each lower cap goes on to the least.

## What was tried first

The floor was lowered again only while a step took off over 2%. One daemon of 32 then still advised 116, on cores that were full for a time.

Ending at 3%, or 2.5%, let one network's advice reach 84.3% of its count, over its test's 84%.

## Tests

`TestACrowdThatLeavesLowersNoRightFloorAndLeavesTheTruthInTheInterval`. On six daemons, counts fell to 584 of 1,005, and no census advised under 800.

## Cost

After a loss that halts nobody, the advice comes an hour late.
