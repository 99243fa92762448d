# `min-reach = 0` is read as the default

Fixed. Found by a tester who followed the manual as a newcomer.

## How it showed

An operator who wanted to rely on a low floor alone set it to 0, which the error message gave as allowed. Half the nodes left, and the rest halted over their floor.

## Cause

Zero stood for "not set" in the daemon, as it does in `Config`.

## Fix

The daemon's default is the number itself, and 0 is refused with the cure. In Go, zero still means the default, as for every field.

## Test

`TestASettingThatRunWouldMisreadOrRejectIsRefused`, from a file, a flag and a variable.

## Cost

A node whose settings spell out 0 does not start until that line goes.
