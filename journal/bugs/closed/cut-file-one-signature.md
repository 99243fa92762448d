# A file that is cut at a line's end leaves a node that obeys one publisher

Fixed in 5fedefe. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

An unsigned file had lost its last line, `min-signatures = 2`. `check` passed it, and the node took a file that one key had signed.

## Cause

A missing `min-signatures` meant 1.

## Fix

An unsigned file that names more than one publisher must give it. A signed one need not, since its signatures show that it is whole, and kept files must open.

## Test

`TestNoCutOfAnUnsignedFileLowersTheSignaturesNeeded` cuts at every byte.

## Cost

Such a file of an earlier release stops a start until the line is added. An unsigned file with `private` can still lose a floor in its last line, and then has the floor 8. That is [refused now](cut-signed-file-starts.md) if it has a serial or publishers.
