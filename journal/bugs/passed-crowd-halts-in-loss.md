# After a crowd has come and gone, a node stops at its floor

Open. A tester who checked the record of real daemons found it.

## How it shows

Young nodes among 900 prefixes had a confirmed floor of 720. Another 100 came for 100 s, and left. When 22% of the 900 were then lost, all ten nodes served under a sixth of their rounds. Older nodes need a longer visit.

## Cause

Under its floor a node measures its reach against the largest size that it knows. That was 1,000, of which 702 are too few.

## Why it stays

The node sees the same packets if the network has grown to 1,000 and is then cut in two steps. Attackers may then hold 100 of the 702, which is 14.2%, and leaves under half of the margin. To serve in the one case is to serve in the other, so fairness wins. The size fades over days, and goes once the publishers accept the loss.

## Test

`TestCrowdThatHasLeftCanStopANodeInABearableLoss` is expected to fail. `TestOutgrownFloorIsLeftOnlyForTheSameShareOfTheRealNetwork` holds the other side.
