# Publishing the floor that the census advises leaves the network halted

Fixed in 32f5efc. Found by a tester of the operator's tools.

## How it showed

A network had outgrown its floor of 12, and shrank to the size for which 12 is right. The runbook published 12, and 0 of 16 nodes served.

## Cause

Only a changed floor reset the usual size.

## Fix

The runbook's cure raises `shrunk-at`: see [floor-step-drops-usual-size](floor-step-drops-usual-size.md). The census and `status` name it or `reset-reach`.

## Test

`TestTheRunbookCuresALossThatLeavesTheFloorAsItIs` runs the commands as the page prints them.

## Cost

Nodes of the last release ignore the key, and still need a changed floor.
