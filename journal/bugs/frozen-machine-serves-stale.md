# After its machine was frozen, a node returns peers that are long dead

Open until one of its clocks is set. It is fixed where the wall clock is set afterwards. Found by a tester who tried other projects' bugs.

## How it showed

A daemon stood still for 45 s that its monotonic clock left out. It then returned peers that had been dead for 70 s.

## Cause

Only the monotonic clock aged a handshake.

## Fix

`clock.CountingLeaps` reads both clocks at each use, and adds a leap of the wall clock of over half a second, up to a minute.

## Tests

The tests of `CountingLeaps`, and `TestAStepOfTheWallClockCostsAtMostANewProof`. The tester's script passes. `TestAFreezeCountsBeforeEitherClockIsSet` is expected to fail.

## Cost

Setting a clock forward by over 8 s costs a new proof, which is some seconds of refusals, and ends leases up to a minute early.

## What failed, and what is left

Until one of its clocks is set, a frozen machine has no sign of the gap.
