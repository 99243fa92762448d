# Publishers who are all on one side of a split can accept it as a loss

Open, and no fix is possible. It is what [two](../closed/blind-node-confirms-low-floor.md) [fixes](../closed/partial-split-called-loss.md) left.

## How it shows

Censuses from one side say `loss`, and `network update` publishes a floor for that side. If the other side does the same, both serve.

## Why no fix is possible

Take a network in which 40% of the prefixes have gone for good, and one in which they are cut off. Every packet that the remaining nodes get is the same in both. The first must be curable, so the same command succeeds in the second. Only somebody with another way to the missing volunteers can tell, which is why the runbook has the publishers ask them.

Where censuses come from both sides, the line between the verdicts is a tenth of the prefixes, measured by draws. A split of barely more can pass for one of barely less, wherever the line is put.

## Test

`TestCensusesFromOneSideOfASplitSuggestNoFloor`, which is expected to fail.
