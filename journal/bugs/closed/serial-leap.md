# Nodes take a leap to the last serial, and no file can follow

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

A file of serial 4,294,967,295 was installed on one node, and 11 of 11 peers took it.

## Cause

Only `publish` applied the limit on leaps.

## Fix

`Chain.admit` applies it to files from peers and from the disk too. A node that was off must still catch up with publishers who have gone past the limit one serial at a time. So from the limit on, a step of up to 65,536 is taken, and a chain keeps the files that a peer needs as stepping stones.

## Test

`TestNoRouteTakesALeapToTheLastSerials`.

## Cost

The node that installs such a file still runs with it, since its local file is what it trusts. A kept file beyond the limit, from an earlier release, is dropped unless the local file has reached the limit.

## Since then

That limit and its test are gone. Nodes take any serial, and [a change of keys](../../key-succession.md) outranks it.

A later run seemed to show a peer stuck at the last serial after `network rotate` had exited with 0. The command had lacked the new publisher's signature, so it had only printed a draft, and said so. With both keys, all 11 running daemons went from the last serial to 2 in 5 s. Restarts, and installing the thief's file again, brought none back. The next file reached those, and one that had been off since the leap, in 5 s.
