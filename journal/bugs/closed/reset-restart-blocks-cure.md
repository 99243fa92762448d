# A reset and a restart block the runbook's cure of a private network

Fixed; no release had it. Found by a tester of the operator's tools, in the fix of [private-one-family-sets-floor](private-one-family-sets-floor.md).

## How it showed

A private network on IPv4 had halted. After `reset-reach` and a restart at the publisher's node, the commands of "A lasting loss" failed, since that node "can count only one address family".

## Cause

The node must have met the floor once. Across a restart only the usual size showed that, and the reset had erased it.

## Fix

The memory holds the highest floor that the node has met. In an older memory the usual size stands for it, as saved: converted for an AS map it can be under the floor. Taking a reset or any time served as proof needs no new format. But a node with one family can have both without having met the floor, so that was not built.

## Tests

`TestAResetAndARestartDoNotBlockTheCureOfAPrivateNetwork`, `TestANodeHasStillMetItsFloorOnceItsUsualSizeIsConverted`, `TestFormat5KeepsTheUnitAndLeavesTheKeyAsItWas` and `TestFormat4OpensWhole`.

## Cost

The memory has format 5, which is four bytes longer.
