# Under a stale floor a newcomer's samples can all be hostile

Open. Mended in 32f5efc for nodes that have served. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

Under a tenth of the right floor, newcomers with only hostile seeds drew 100%. Under half, ones that started in a cut drew 22%. Nodes that had served and were then cut to 68% drew up to 15.3%.

## Cause

A newcomer has only its floor. The others required two thirds of their usual size, at which attackers have exactly 15%, with no room for luck. That size also faded during a cut.

## What was done

A node requires four fifths of its usual size, as a right floor would, and the size does not fade while it refuses, nor under what it sees. All 16 daemons that had served then refused in the cut. [k19-passing-crowd](k19-passing-crowd.md) is the price.

The newcomers drew 100% and 22% as before, and no rule in the node can mend that. Take a small, honest network whose size makes the floor right. Its newcomers must serve within a minute. Attackers with as many prefixes can run honest nodes there, and hide the rest. The newcomer then gets the same packets in both worlds, and has the same file, so it serves in both. Only outside knowledge helps: a fresh floor, or an honest seed. A date in the file would halt every newcomer of a healthy network whose publishers are late.

A cut that deepens over days, slowly enough for the node to go on serving, still wears the usual size down. It looks like a network that shrinks.

## Test

`TestANewcomerWithAStaleFloorServesInACut` shows what is open. `TestNoFloorAloneLetsANodeServeInACut` and `TestALongCutWearsNothingDown` hold what is mended.
