# A reset at the instant when a node first served was confirmed and not saved

Fixed. Found by running each test of the root package many times.

## How it showed

`TestTheResetOfAYoungNodeIsSavedAsSuch` failed in 23 of 1,500 runs on a busy machine. It calls `ResetReach` as soon as `WaitReady` returns, and copies the state as a crash would leave it. The copy had no memory.

## Cause

A node that has never served saves no memory, so a reset has nothing to correct. `WaitReady` returns in the middle of the step in which the node begins to serve, and the store is told only at that step's end. A reset between the two was taken for that of a node which had never served. The node's first save followed at once, so only a crash within that time lost the reset.

## Fix

The store first copies the state, which waits for the step to end, and then asks whether the node has served. The test then passed 1,500 runs of 1,500. Both counts are with a cheap stand-in for the nodes' signatures.

`TestAChangeInTheFirstStepThatServesIsSaved` fails every time without the fix.

## Cost

A reset of a node that has never served copies its memory once.
