# A node that had counted nothing confirmed a floor of 43%

Fixed for a restart and a lost link. Found by a tester of the operator's tools.

## How it showed

22 daemons had outgrown their floor of 9, and went by their usual size. A serving node refused to confirm that floor. The same node took the command just after a restart, or 45 s after it had lost its link. The file set every usual size aside, and in an even split all 22 served.

## Cause

`publish` looked for a count under which the floor was too low, and 0 is none. Any other floor was refused there, as one that would halt the network, but the floor in force was exempt from that.

## Fix

A file by whose confirmed floor alone nodes would go needs a count that bears it out. It is doubted at a node that is catching up, or that refuses under that very floor.

## Tests

`TestNoNodeConfirmsAnOutgrownFloorBeforeItHasCounted` tries four times a second through a restart and an outage. It passed on 30 seeds.

## Cost

Such a node needs `--force` to confirm the floor in force, also in a network of one node.

## Left

A node in a cut can't be told from one in a loss, whose cure is just such a confirmation. So a floor passes if it suits what a cut has left, or the count of a moment while that falls. [The runbook](../../../docs/operator.md#a-lasting-loss) compares three censuses for that reason.
