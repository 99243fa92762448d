# A move from IPv4 straight to IPv6 halted each node that made it

Fixed by refusing that move. Found by a tester of moves between families.

## How it showed

`publish` took the move without force. 13 of 14 daemons with both families then moved, and after 120 s none of them served. Each counted only the seed, which had not moved. From `both` to `ipv6`, every node served throughout.

## Cause

A node calls, remembers and lists only the family that it counts. So no list of the old side names anyone whom the new side could count.

## Fix

`publish` doubts such a move, and says to go by way of `both`. Calling one off is not doubted.

## Tests

`TestOnlyAMoveFromOneFamilyStraightToTheOtherIsDoubtedForThat`.

## Cost

It takes two moves, and the one to `both` has [its own open bug](family-move-hides-addresses.md). A forced move still halts those who make it.
