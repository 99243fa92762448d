# A crash undoes a confirmed `reset-reach`

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

Twelve halted nodes were killed as soon as `reset-reach` had succeeded. All came back with the old usual size, and refused.

## Cause

`ResetReach` only asked for a save.

## Fix

It takes the road of `publish`: the memory is saved without the usual size, and the node then forgets that. `ResetReach` returns an error, and `ResetReachContext` lets the API give up with its caller.

## Test

`TestResetReachConfirmsOnlyWhatItHasSaved`.

## Cost

A node with a full disk can't be reset. A signed file with a higher `shrunk-at` still cures it.
