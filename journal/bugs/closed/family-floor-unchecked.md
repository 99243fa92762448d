# `publish` does not check a family's floor

Fixed in 32f5efc. Found by a tester of the operator's tools.

## How it showed

`min-prefixes-ipv4 = 90`, for 9, was published without a doubt, and halted 12 of 12 IPv4 nodes.

## Cause

`publish` judged only the floor that applied at its own node.

## Fix

There is only one floor: see [k4-one-family](k4-one-family.md).

## Test

`TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo` shows that the key has no effect.

## Cost

Nodes of the last release still obey the key, so take it out of the file.
