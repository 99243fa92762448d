# The chain halts at a block that takes over 3 s to fetch

Fixed. Found by a tester of the connectors.

## How it showed

With one maker on 1 Mbit/s, or three signers on 400 kbit/s, nothing was final for the 100 s watched.

## Cause

Only a block with a lock got over 3 s, and a lock needs five signers to hold the block.

## Fix

Once a candidate has been too slow, the next gets the full 48 s. Only one at a time does, since liars can name any number.

## Tests

`TestTheChainAdvancesThoughNoBlockReachesItsSignersQuickly` draws fetch times of 4 to 39 s. Both forms of the tester's script pass.

## Cost

A liar's block can hold that one long fetch for 48 s. A fetch still starts from the first byte, so a link that can't carry a block in 48 s, as it is shared, still gets none. Resuming fetches was considered and not built.
