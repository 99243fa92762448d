# A map or a cap that changes just after a start halts the node

Fixed. Found by a tester of the operator's tools.

## How it showed

A network had 30 prefixes, or 12 under its AS map. Three daemons that knew their usual size restarted:

- One got the map by a `reload` at once.
- One got it 20 s later, while it had no connection.
- One had the map and a shipped floor of 200, and was given the floor 9 by `set-min-prefixes` at each start, as an application that learns the floor from its chain would.

90 s later, with the whole network in reach, all three had 12 live prefixes, required 24 and refused. Another restart cured none, and took the third's usual size from 30 to 75. That showed in two runs of two. When the same changes came later, with the network in reach, all three had the usual size 12 and served.

## Cause

`Core.SetRules` converts the usual size by the memory's population before and after. The memory is empty until the saved hosts have been audited, so nothing is converted. The next save stores the size with the weight of the new unit, so no restart mends it, and it does not fade while the node refuses. `reset-reach` should end the halt.

## Fix

The size is converted by the hosts that the node would save, which are those of its disk until it has served.

## Test

`TestAMapJustAfterAStartConvertsTheUsualSize`.

## Cost

One pass over the memory at each change of the rules.
