# A validator that restarts in a halt does not say why it waits

Fixed; no release had it. Found by a tester of the chain, in the fix of [split-in-stages](split-in-stages.md).

## How it showed

On real processes, in one run. 24 validators were in [a halt](renumber-halt.md) that their logs explained, and were restarted. In 180 s none logged a reason, or named `-forget`, which then ended the halt.

## Cause

In a halt the chain fills up with 24 pending blocks. A joiner that has no room for another never joins (`judge` in `snowman/join.go`), and only one that has joined notes that hosts are away.

## Fix

A joiner notes that too, if it has no other reason to wait. All 24 then logged it.

## Test

`TestAValidatorThatRestartsInAHaltSaysWhyItWaits`.

## Cost

None.
