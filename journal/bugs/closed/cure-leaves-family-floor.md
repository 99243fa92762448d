# The runbook's cure leaves hosts with one address family halted

Fixed in 32f5efc. Found by a tester of the operator's tools.

## How it showed

After the cure for a loss, 0 of 15 IPv4 nodes served: they still needed the old family floor.

## Cause

The commands edited only `min-prefixes`.

## Fix

There is only one floor: see [k4-one-family](k4-one-family.md).

## Test

`TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo` and `TestTheRunbookCuresALossThatLeavesTheFloorAsItIs`.

## Cost

As there.
