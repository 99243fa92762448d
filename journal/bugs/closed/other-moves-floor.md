# After a second move, nodes get the floor of another unit

Fixed. Found by a tester of [signed files](../../files-at-once.md).

## How it showed

A first map came with the floor 14, and left 28 to nodes without it. A move of family was then published and called off. Nodes without the map now required 14 of 35 prefixes, and both halves of a split served.

## Cause

The file did not say what `min-prefixes` counts, so any node that differed from it in one key took that as confirmed.

## Fix

A move writes `unmoved-unit`. A node in a third unit takes no confirmation, and no floor under its local one. Refusing a second move during the first would not do, since a node can lag after the publishers have declared that over.

## Tests

`TestNoSeriesOfMovesGivesANodeTheFloorOfAnotherUnit`.

## Cost

One more key, which 0.7.1 takes from peers but not in its local file. A node that is two moves behind may halt on its local floor.

## Two more roads

`network update` refuses a census in a third unit, by which the timer had stepped `min-prefixes`. And `publish` doubts a move that is written by hand without the key, unless it starts from the widest unit.
