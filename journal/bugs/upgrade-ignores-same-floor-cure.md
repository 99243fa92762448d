# An upgraded node ignores a cure that kept the floor

Open. Found by a tester of the signed files. It is what remains of [upgrade-ignores-cure](upgrade-ignores-cure.md).

## How it showed

A crowd had left, and the cure raised `shrunk-at` and kept the floor. Nodes of b4fec10, to which that means nothing, held the file and were upgraded. They still refused 90 s later, in two runs of two.

## Cause

Their memory does not say whether its size is from before that word or after. Taking it for before would let [any upgrade in a cut serve](old-word-drops-usual-size.md), so the node refuses. `reset-reach` or a later word ends it, as the upgrade steps say.

## Test

`TestAnUpgradeTakesWordOfALossThatKeptTheFloor`.
