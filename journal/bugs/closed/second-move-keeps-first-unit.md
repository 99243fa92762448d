# A second move keeps the first move's unit, and halts the network

Fixed. Found by a tester of [map-called-off-low-floor](map-called-off-low-floor.md).

## How it showed

After a move from /24 to /16, `network set asmap=a.map moved-min-prefixes=9` left 27 nodes requiring 22 of 16 prefixes.

## Cause

The file kept the floor and `unmoved-unit` of /24, and `publish` accepted any unit that was named.

## Fix

The rule of [advised-call-off-halts-movers](advised-call-off-halts-movers.md). The refusal spells the right floor and unit.

## Tests

`TestNodesThatHaveMovedAreNotLeftWithoutAFloor`. In the tester's script the command is refused, and all 27 serve.

## Cost

Turning a move that no node has made towards another unit, with the first unit's floor, needs `--force`.
