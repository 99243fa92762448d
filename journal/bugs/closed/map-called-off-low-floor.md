# Calling off a first map gives its low floor to nodes without it

Fixed. Found by a tester of the operator's tools.

## How it showed

After `network set asmap=none`, nodes that never had the map required 14 of 35 prefixes, and both halves of a split served.

## Cause

The unit went back, and `moved-min-prefixes` stayed. `publish` let any one key change while a file had two floors.

## Fix

The commands refuse to change the unit of such a file unless they are given a floor. `publish` doubts a move to a wider unit whose floor does not rise.

## Tests

`TestAMoveThatIsCalledOffLeavesNobodyItsFloor`. In the tester's script 0 of 35 now serve.

## Cost

One more value to give.

## What failed

A tester got past the first fix twice. `rotate --from` skipped the check. And a map that came back passed for a first one, which needs no floor, so 23 nodes that had never left it halted. `TestOnTheWayToAWiderUnitTheNarrowerKeepsItsFloor` has that case.

The rule is that each of a move's two units has its own right floor after any command that is not forced. `TestNoSeriesOfUnforcedCommandsGivesAUnitAWrongFloor` holds it over 200 random series. It needed one more doubt: in a move, `network set min-prefixes=N` at a node that has not moved gave that node's floor to those that have.
