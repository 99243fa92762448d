# Installing the signed file in force brings a stale floor back

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

A signed file from a peer cured a node with a stale `--min-prefixes`. Installing that same file halted it again.

## Cause

`Decide` took the signed floor only from a file that was not the local one.

## Fix

A signed file in force gives the floor whichever way it came, unless `ignore-publishers` is set. `check` prints that floor.

## Test

`TestASignedFileOutranksAFlagWhicheverWayItCame`.

## Cost

A flag can't override a signed local file's floor. `set-min-prefixes` and `ignore-publishers` can.
