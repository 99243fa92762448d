# Calling off a first map gives its low floor to nodes without it

Fixed. Found by a tester of the operator's tools.

## How it showed

After `network set asmap=none`, nodes that never had the map required 14 of 35 prefixes, and both halves of a split served.

## Cause

The unit went back, and `moved-min-prefixes` stayed. `publish` let any one key change while a file had two floors.

## Fix

The commands refuse to change the unit of such a file unless they are given a floor. `publish` doubts a file whose `unmoved-unit` is its own unit.

## Tests

`TestAMoveThatIsCalledOffLeavesNobodyItsFloor`. In the tester's script 0 of 35 now serve.

## Cost

One more value to give.
