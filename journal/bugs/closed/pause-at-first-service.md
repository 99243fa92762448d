# A pause in a node's first second of service leaves its draws uneven

Fixed. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

## How it shows

A node is paused for 7.5 s, three steps after it has begun to serve. From then on it makes 7 to 9 draws a second for 3 s of every 21, and 28 at another time. The mean is still 20. A pause at the nine other steps of its first 2.25 s left at least 15. A cut that begins in the gap could be noticed a second or two later.

## Cause

Probably the pause made the node take back its open draws, and make them again all at once. It went when [no try was taken back](../../recent-evidence.md) any more, and 80 runs then had 20 draws a second throughout. [An earlier fix](pauses-in-a-start.md) spreads the seats when service begins.

## Test

`TestPauseInTheFirstSecondOfServiceLeavesTheDrawsEven`.
