# Each save makes an old memory seem fresh

Fixed. Found by a tester of the serving rule.

## How it showed

A node started from an old disk, did not get to serve, and was restarted. After most hosts had moved, that restart took 22 to 43 s, and one that distrusted the same disk 5 to 6.

## Cause

Each save wrote the present as its date, and a start takes a memory of under 2 minutes without an audit.

## Fix

The date is when the node last served. The format is the same.

## Test

`TestOnlyServiceOrAnOperatorsWordMakesASavedMemoryFresh`.

## Cost

A node that restarts after over 2 minutes of a halt audits its disk. While a `reset-reach` still outranks the node's peers, saves write the present as before, since that word lapses by the same date.
