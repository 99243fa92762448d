# Removing a map leaves the usual size too low

Fixed. Found by a tester of the operator's tools.

## How it showed

Of 30 daemons, 14 were in one cloud, under a floor of 13. Three had served with an AS map for four minutes, and reloaded without it. Their usual size went from 16 to 19, where the others had 29. A minute later a cut left 17 prefixes. Those three served 50 s into it and the others refused, in two runs of two. A map that caps other providers does the same to the size.

## Cause

The size is converted by the remembered hosts, and the memory keeps four of a bucket. It then rises only after half of the time served, which counts for up to 48 minutes.

## Fix

If the remembered hosts weigh over 3% more in the new unit, the time served starts afresh, by a reload or by a restart. The tester's three daemons then had 26 to 28 a minute later, and refused in the cut.

## Test

`TestANodeThatLosesItsMapSoonLearnsTheWholeSize`.

## Cost

Such a node is [young](k19-passing-crowd.md) again. For that first minute it has only the converted size and its floor, so raise the floor before you remove a map.
