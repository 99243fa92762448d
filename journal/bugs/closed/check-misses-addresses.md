# `check` passes addresses with which `run` does not start

Fixed. Found by a tester of the operator's tools.

## How it showed

Five wrong values of `api` and `metrics` passed. The package's upgrade trusts `check`, and would have stopped a running node.

## Cause

Those two were first parsed when the server started.

## Fix

They are parsed with the other settings.

## Test

`TestASettingThatRunWouldMisreadOrRejectIsRefused`. The test of all settings now gives those two valid values.

## Cost

None.
