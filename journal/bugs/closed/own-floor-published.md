# The timer publishes its own node's floor

Fixed in 0761d39. Found by a tester of the operator's tools.

## How it showed

After `set-min-prefixes 8` at the operator's node, the timer took the network's floor from 17 to 9, and `publish` let it.

## Cause

The census and `publish` both went by the node's own floor.

## Fix

Both go by the floor of the publishers' file in force, so copies of the old script are mended too.

## Test

`TestANodesOwnFloorMisleadsNeitherTheCensusNorPublish` and `TestTheTimerStepsOnlyFromThePublishedFloorAndOnAFirmCount`.

## Cost

The census's `minPrefixes` can differ from the floor in `status`.
