# Short pauses bunch a node's draws for good

Fixed in d54bf0f. Found by a tester of clocks and pauses.

## How it showed

After seven pauses of 6.5 s a node made all 420 draws in one second of each 21, and noticed a cut of 45% after 22.9 s.

## Cause

The slots that fell due in a pause were drawn together, and each then had a whole tenure. So they stayed together.

## Fix

A seat that starts late still ends when it would have, so each slot keeps its phase. The same cut was then noticed after 6.1 s.

## Test

`TestPausesLeaveTheDrawsEven`.

## Cost

The seats after a pause are shorter by up to its length.
