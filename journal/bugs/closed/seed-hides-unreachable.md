# At a seed, `status` hides that callers can't get in

Fixed; no release had it. Found by a tester of the operator's tools, in the fix of [next-hides-faults](next-hides-faults.md).

## How it showed

Two `not-serving` seeds had a wrong `advertise`. `Next` said only that not serving is right for a seed, in two runs of two.

## Cause

The advice took not serving and the faults of the address for one kind, and names one fault of each kind.

## Fix

It names both. Such a node asks nobody to test its address, so it says that no caller has confirmed it, and not that none can get in.

## Test

`TestASeedIsToldWhatKeepsCallersOut`.

## Cost

A sound seed whose packets leave by another address gets that sentence too.
