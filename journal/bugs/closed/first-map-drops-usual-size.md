# A first AS map confirms its floor at nodes that lack the map

Fixed. Found by a review, and shown by a tester of losses.

## How it showed

Among 200 prefixes, half of them in one cloud, the publishers set a map and the floor 84. Nodes without the map then served in a cut to 55%, with 18% hostile samples.

## Cause

Four places decided whether a floor counts what a node counts, each in its own way. The one that gave the floor compared only the family.

## Fix

`netfile.Unit` is the family, the prefix lengths, `private`, and whether there is a map. `File.FloorFor` alone gives a unit's floor and its confirmation. Any move now keeps `min-prefixes` for the nodes that have not moved, with a date of its own, `unmoved-confirmed`. A file that has no floor in a node's unit confirms nothing there, and does not lower the local floor.

## Tests

`TestEachStepOfAMoveConfirmsAFloorOnlyWhereItsUnitIsCounted` goes through a move of the map, the family and the prefix length. The tester's script passes.

## Cost

0.7.1 takes a file with the new key from peers, but can't start from one. One date for both floors would need no key, but then a timer that counts in one unit would confirm the floor of the other, which nobody has counted.

## What failed, and what is left

Nodes of 0.7.1 compare only the family, so they take a first map's floor at once, as they always did.

A tester of files broke the first fix. A map that was named without a floor left none for nodes without it, so they went back to that of their first file, and halted. Such an edit now gives both kinds the floor in force. And a node with a map takes a floor that was counted without one, which can't be too low.

A first map that 0.7.1 has published can still halt a node without it at the upgrade. That file does not say in which unit its floor was counted, and to take it is this very bug. So the changelog has a step.
