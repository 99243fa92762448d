# One liar and an even split stopped a chain of 21 for good

Fixed in 8c6c1d0. Found by a tester of the chain and the adapter.

## How it showed

After the heal ten validators preferred each of two blocks, and still did 120 s later.

## Cause

A preference changed only at 11 of 20. With 21 prefixes each poll asks the same peers, so each validator heard 10 for the rival, 9 for its own block and the liar, for ever.

## Fix

A rival also wins if it has had at least as many votes as the preferred block in 20 polls in a row, each with 15 valid votes. The block with the lower ID holds out for 40, so the sides do not just change places. In the tester's case all had a new block within 20 s of each of four heals.

## Test

`TestATieAmongTheFewestValidatorsEnds`, with one or two liars, silent or two-faced, and two or four sides.

## Cost

Such a tie takes 5 to 10 s to end.

## What failed, or was not built

Moving to the lower ID whenever there has long been no quorum was not built. After a heal, a minority that is still refused would draw the others away from a block that is final somewhere.
