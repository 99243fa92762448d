# Publishers with a map of their own give its floor to nodes without one

Fixed. Found by a tester of the operator's tools.

## How it showed

The file made no choice of map. Three publishers' nodes had one, and `network update` there lowered the floor from 28 to 14. The 33 others then served on both sides of a split. Now none does.

## Cause

A file that leaves the map open differed from no node, so every count passed for one of its unit.

## Fix

Such a file's floor is for nodes without a map, and [one rule](moved-floor-unchecked.md) keeps a node with one from lowering or confirming it.

## Tests

`TestNoSlipAtAnyNodeGivesAnotherUnitTooLowAFloorOrAnEarlierDate` and `TestATimerWithAMapOfItsOwnConfirmsNoFloorOfNodesWithout`.

## Cost

A network whose nodes all have a map by their own settings must name it in its file, or its timer stops. The changelog has the step.
