# A node that has not moved publishes any floor for those that have

Fixed. Found by a tester of the operator's tools.

## How it showed

At the last node without a map, `network set min-prefixes=2` needed no force. The 27 others then served on both sides of a split.

## Cause

A node judged its own floor. Three separate doubts covered some changes to the other one, and none this direction.

## Fix

One rule, `policy.DoubtOthers`, goes through each unit for which the file has a floor. A node knows of another unit only whether it counts more or fewer. So a floor there may fall only if that unit counts fewer, and no further than the node's own, and rise only in the opposite case. No date may be taken back, nor one of a wider unit renewed. It replaces two of the doubts. The least floor of 8 holds for both floors, and `sign` prints both.

A node that counts both families judges the floor of one by its census. At first it did so only for the moved floor, and a tester of the fix published 8 for the unmoved on the way back to both (`TestOnTheWayBackToBothFamiliesAMovedNodeJudgesTheOthersFloor`).

## Tests

`TestNoSlipAtAnyNodeGivesAnotherUnitTooLowAFloorOrAnEarlierDate`. The tester's script passes once its set-up, a first map's floor from a node without the map, is forced.

## Cost

That set-up needs force, where the manual has it done at a node with the map. The first floor of a *wider* unit is still checked only for being higher, unless it is published at a node that has moved.
