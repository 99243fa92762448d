# The cure of a deep loss stops every node whose local file has no cap

Fixed. Found by a tester of the operator's tools.

## How it showed

The local files were of 0.8, with a map and no `as-cap`. Over half of the network was lost. `network update` published the floor 40 beside the cap of the former 92, and none of 50 nodes served.

## Cause

Such a node takes its cap from the publishers, and refused to serve under one over 5% of the floor. The commands never move the cap.

## Fix

The bound is 5% of that floor or of the local file's, whichever is higher. Beyond it the node lowers the cap, and does not refuse. A lower cap only makes it count less.

To keep any cap that the node had once taken would have let a thief publish a huge floor with its cap, and then the right floor.

## Tests

`TestACapFromThePublishersOutlastsADeepLoss` and `TestWhichFloorANodeTakes`.

## Cost

Publishers can give such a node a cap of 5% of its local file's floor, also in a network that has since shrunk. If the network has doubled since that file and then halved, the node counts each large provider for less than its peers do, and bears that much less of a loss.
