# Two nameless callers meet too few peers at first

Open. Found by [a second reader](../dealing-margins.md#a-nodes-first-rounds).

## How it showed

Their first 20 rounds hold 0.79 to 0.83 of the prefixes of independent draws. They say `tooSoon`.

## Cause

They take 800 picks from at most 520 seats, and the node can't tell them apart.

## Fix

Not tried. To refuse in place of saying `tooSoon` would end it, and would break the promise of whole rounds. So would 40 draws a second, for twice the handshakes of every node.

## Tests

`TestTwoNamelessCallersMeetTooFewPeersAtFirst`, expected to fail.

## Cost

None yet.
