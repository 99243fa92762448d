# An upgrade falls back to an old file, and obeys a stolen key

Fixed. Found by a tester of the operator's tools, in the fix of [rival-undoes-key-change](rival-undoes-key-change.md). No release had it.

## How it showed

Twelve daemons of b4fec10 took three files: serial 2 took a key out, serial 3 put it back, and serial 4 replaced another key, as if stolen. Six were then upgraded. All six went back to serial 2, with no line in the log and "Nothing to do" in `status`. They refused serial 5, and took a file that only the replaced key had signed, whose floor halted them. That showed in two runs of two. If serial 2 kept the key, all twelve stayed in step and refused the thief.

## Cause

Kept files were judged again at each start, by rules that were not in force when they were taken.

## Fix

A kept file needs its signatures, and is not judged for its list of publishers unless it rivals the local file. See also [dropped-key-cannot-return](dropped-key-cannot-return.md).

## Test

`TestAnUpgradeKeepsEveryFileThatWasTaken`, for a key that was put back and for one that a rival brought back.

## Cost

A *newcomer* still does not follow a history in which a rival of the same serial undid a change. That is a case of [rival publishers](k29-rival-publishers.md), and the newest file as its local one cures it.
