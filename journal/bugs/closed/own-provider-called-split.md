# With a map, a small network's censuses call a loss a split

Fixed. Found by a tester of the operator's tools.

## How it showed

Of 19 nodes that a loss had left, 16 shared providers in pairs. Three of those said `split` for good, so `network update` could not end the halt.

## Cause

A node does not count itself, so its own provider was under the cap there and listed by prefix. The others listed it by its AS, and the two lists never matched.

## Fix

Censuses are [compared by prefix](partial-split-called-loss.md), capped or not. Where one is from 0.7, each capped prefix adds to the margin, and the estimate by AS is gone.

## Tests

`TestAProviderThatIsCappedAtOnlyOneNodeIsNoSplit`. The tester's script passes.

## Cost

Censuses of 0.7 with a tenth or more at capped providers stay `unsure`.
