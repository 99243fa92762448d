# After a crowd has passed, a loss that can be borne halts nodes

A limit, by choice: [a loss counts from the peak](../../one-size.md), so a crowd of over a third halts a network just by leaving. Found by a tester who kept a record of faults.

## How it showed

Young daemons ran among 900 prefixes, under a confirmed floor of 720. 100 more stayed for 100 s. Then 22% of the 900 were lost, and the daemons served 0 to 16% of their rounds. Without the crowd they served all.

## Cause

A node goes under its floor only as far as the largest size that it has seen allows. The 702 that are left are 78% of 900, and 70% of 1,000.

## What was tried

bef45791 went by a freshly confirmed floor alone. A modelled node then served every round. But let the crowd be a growth to 1,100 that the timer has yet to follow, with attackers in a tenth of that, and let its leaving be the first half of a cut. The node gets the same packets, served every round there too, and attackers had 16.5%. So it was taken back. This is [the passing crowd](../closed/k19-passing-crowd.md) again, between the floor and the least reach.

Each day's confirmation takes 2% off the size, so that crowd is forgotten in six days. `network update` with censuses ends the halt at once.

## Test

`TestTheTimerGivesBackTheMarginThatACrowdHasTaken` and `TestALargeCrowdThatLeavesHaltsANodeUntilAPersonsWord`.
