# A daemon that stops just after its first sample saves no memory

Fixed. Found when `TestUpgradeKeepsTheMemory` failed once in CI.

## How it showed

14 of 27 daemons that were stopped within 0.8 s of their first sample left no memory, and so needed their seeds again. Now none does. 0.6.0 had it too.

## Cause

A memory is worth saving once the node has served, and only a step noted that. The node can begin to serve between two steps.

## Fix

The stop looks too.

## Tests

`TestADaemonThatStopsAtItsFirstSampleHasSavedItsMemory`.

## Cost

None.

## What failed

On the virtual clock the fault never showed, so the test uses daemons.
