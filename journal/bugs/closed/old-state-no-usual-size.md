# A node with an old state directory serves in a cut, where one with none refuses

Fixed in 32f5efc. Found by a tester of clocks and long runs.

## How it showed

After 30 days off, two nodes served for 65 s, were cut off, and gave 43 to 47% hostile samples. One with no memory refused.

## Cause

The usual size faded with the time off, and the time served did not. So the node needed 48 minutes to learn a size, where a newcomer needs 50 s.

## Fix

The time served halves with each 20 minutes off, or paused. By the time that the size has lost a few percent, the node learns at a newcomer's pace. All three nodes then had the usual size 39, and refused.

## Test

`TestAFadedSizeIsWonBackAtANewcomersPace`, for restarts and pauses of 4 hours to 30 days.

## Cost

After some hours off a node is as open to a passing crowd as a newcomer.

## Not taken

Not fading while off. A node that returns to a network that has shrunk meanwhile would then be worse off than one with no disk.
