# `state = "~/..."` makes a folder named `~`, and a new key for each working directory

Fixed. Found by a tester who followed the manual as a newcomer.

## How it showed

The default, copied from the manual into a file, gave three IDs in three starts.

## Cause

No shell reads a file or a variable, and the node made whatever folder was missing.

## Fix

A state directory or a socket that begins with `~` or `$` is refused, in the library too.

## Test

`TestASettingThatRunWouldMisreadOrRejectIsRefused`.

## Cost

Such a node does not start until its path is spelt out.

## What did not work

Expanding `~` was not chosen. A node that has run with that line has its key under `./~`, and would silently get another.
