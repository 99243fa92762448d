# After a move to one family, ending a thief's halt needs `--force`

Fixed by deletion. Found by a tester of [that cure](thiefs-halt-needs-force.md).

## How it showed

13 daemons had all moved to IPv4, and their file still had both floors. The timer's key raised both to 1,000. `network rotate --from` then exited with 2, and asked for a node that counts both families, of which there was none. The error offers `--force`.

## Cause

The cure also lowers the floor of nodes that have not moved, and [a node may do that only as far as its own count shows](moved-floor-unchecked.md). By reading, `haltedByFloor` would then compare that floor with the moved node's count, too.

## Why it was first left

No attempt was made. A node that has moved can't know whether any others are left, nor what they count, and too low a floor for them is unfair. The trusted file might vouch for that floor, but it may be old, and a draft does not carry it to the node that publishes.

## Fix

With [a change on an announced date](../../one-unit.md) there is no floor for other nodes, and nothing to doubt about one.

## Tests

`TestDoubtsAboutTheUnit` and `TestAThiefsMoveIsTakenBackWithoutForce`.
