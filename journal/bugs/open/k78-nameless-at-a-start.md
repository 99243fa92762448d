# Two nameless callers meet too few peers at first

Open. Found by [a second reader](../../dealing-margins.md#a-nodes-first-rounds).

## How it showed

Their first 20 rounds hold 0.79 to 0.83 of the prefixes of independent draws. They say `tooSoon`.

## Cause

They take 800 picks from at most 520 seats, and the node can't tell them apart.

## What was tried

[Two cures](k79-dependent-after-a-jump.md#what-was-tried). Refusing (4ea9b243) cost such a caller 11 of its first 60 rounds. With 40 draws a second (cf84de62) it met 1.01, and nodes on thin links or behind small routers halted.

## Tests

`TestTwoNamelessCallersMeetTooFewPeersAtFirst`, expected to fail.

## Cost

None yet.
