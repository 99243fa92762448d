# A seed's address that was once the node's own is never asked again

Fixed in 4de9610 and ae95513. Found by a tester of timing.

## How it showed

A network's seed was a floating address, which moved from the founder's host to another. The founder's node still refused 130 s later, and called its seed `self`.

## Cause

`SeedSelf` was a final state, though it describes one moment.

## Fix

Such a seed is asked again as a silent one is: within 8 s while the node lacks prefixes, and otherwise within a minute. The founder now serves about a second after the move.

## Test

`TestASeedThatWasTheNodeItselfIsAskedAgain`, for moves after 1 s, 10 s and 20 minutes.

## Cost

A seed sends itself one ping a minute.

## What did not work

At first the node's ping to itself stayed open, and was repeated for 3.5 s. `TestNothingStaysWedgedAfterChaos` caught it waiting for itself. The ping now ends when it comes back.
