# With a map, censuses advise too low a floor where many providers are near their cap

Fixed for a plain loss, and later [after a slow crowd](census-still-spirals.md). Found by a tester of the core. Release 0.8.1 has it too.

## How it showed

Of 5,000 prefixes, 50 providers had 94 each, under their cap of 100. After a random loss of 15%, three firm censuses counted rightly, but agreed on a floor of 3,024 where 3,397 was right. That is 75% of the count under its own cap.

## Cause

[A lower floor lowers the cap](map-spoils-cure.md), so a census takes off what providers have over the new one. It chose those providers by their draws, of which each had about 20. The lucky ones lost their luck and the unlucky kept theirs, so the count fell by about 6%. That lowered the cap, which took off more.

## Fix

A provider's weight now comes from the number of its prefixes in the memory, and the share of its draws that were answered (`census/capped.go`). It loses the share of its part of the count that this weight has over the cap. The check of `publish` goes by the same figure. The tester's daemons now advise 3,333 to 3,358. Where the cap does take a quarter of the count, they advised 2,389 to 2,444 for a right floor of 2,458.

The floor is lowered again only while a step takes off over 2%.

## Tests

`TestAFloorIsRightUnderItsOwnCapHoweverNearItTheProvidersAre` bounds the floor on both sides, in 14 networks. Without the fix, seven of them fail. `TestASmallShortfallUnderEachCapDoesNotAddUp` fails without the 2%.

## Cost

With a map, a census copies one number for each AS that has several prefixes. Whether draws are answered is luck too, so the first firm advice in such networks is about 79% of the count, and a single node's 77 to 83%.

## What failed

By the memory alone, an AS that is known in prefixes which others answer for seemed large, and the advice fell to 74%. A weight is now bounded by what the provider's draws allow.
