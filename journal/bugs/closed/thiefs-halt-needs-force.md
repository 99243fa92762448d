# After a thief's floor had halted all, a change of keys needed `--force`

Fixed, and later also for [a network that has moved](thiefs-halt-after-a-move.md). Found by a tester of the operator's tools.

## How it showed

Among 13 daemons, the timer's key published `min-prefixes=1000`. The manual's `network rotate --from` then exited with 2, since "this node does not serve", and the network stayed halted. `--force` got past that, but also past every check of the floor.

## Cause

A halted node may change keys if it [reaches four fifths of its usual size](rotate-from-drops-map.md). But `network set` confirms a floor that it is given, a confirmation sets the usual size aside, and a halted node learns no other. The test of that rule made up its status, so it never met a usual size of 0.

## Fix

`status` also states the largest size that the node has kept, as `largestPrefixes`. Where there is no usual size, the command goes by that one.

## Tests

`TestANodeThatAConfirmedFloorHaltsStillStatesItsLargestSize`, `TestANodeThatOnlyItsFloorHaltsMayChangeKeys`.

## Cost

One more field of the API. A node that has never served, or whose network has since shrunk by over a fifth, still needs `--force`.

## Not taken

To go by the floor of `--from`, or by the prefixes that the node remembers. Either would pass a node that is cut off, with an old file or a new disk, and its change could split the network.
