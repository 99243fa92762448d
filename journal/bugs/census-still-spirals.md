# Where all prefixes are at capped providers, a census can advise far too low a floor

Open, and partly mended. Found by a tester of [the fix for a plain loss](census-floor-spirals-down.md).

## How it showed

1,000 prefixes were at 50 capped providers, and a crowd of 3,000 left over a minute. For under a minute, firm censuses of 888 ± 15 then advised a floor of 44, for 800, at about one daemon in five. Before that fix the least was 244.

## Cause

There the count is 1.25 times any floor. So a small shortfall under each lower cap goes on to the least.

## What is mended

The floor is lowered again only while a step takes off over 2%. One daemon of 32 then still advised 116, on cores that were full for a time.

Ending at 3%, or 2.5%, let one network's advice reach 84.3% of its count, over its test's 84%.

## Tests

`TestALargerShortfallUnderEachCapAddsUp` is expected to fail.

## Cost

The advice can be up to 2% higher than is right under its own cap.
