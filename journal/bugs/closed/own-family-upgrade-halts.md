# A node with a family of its own halts at its upgrade

Fixed. Found by a tester of the operator's tools.

## How it showed

In a network that counts both families, a node with `--family ipv4` went back from the published floor 13 to its local 23, and refused.

## Cause

The file had no floor for its unit.

## Fix

One family counts no more than both, so that floor can't be too low. The node takes it, as one with a map of its own does.

## Tests

`TestANodeWithAFamilyOfItsOwnTakesALowerFloorOfBoth`.

## Cost

None. Its `status` still tells it to install the network's file.
