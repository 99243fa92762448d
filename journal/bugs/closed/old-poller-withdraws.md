# Closing one poller withdrew the daemon of another for good

Fixed. Found by a tester of the adapter, in the fix of [adapter-undoes-leave](adapter-undoes-leave.md).

## How it showed

Each of 14 real applications attached two pollers to its daemon, for two versions of a protocol. Four closed the old one. Their daemons stayed `not-serving`, and all 14 refused samples for the 130 s that were watched, in two runs of two. b4fec10 recovered.

## Cause

`Close` called `SetServing(false)`. The other poller's lease offers a daemon only once in each of its runs, so that it undoes no `Leave`. It can't tell a `Leave` from another poller's `Close`.

## Fix

A daemon publishes one host, so its pollers are in one process. They know of each other by the node's ID, and only the last withdraws the node.

A tester of that fix closed a poller right after `Attach`, before it had learned the ID, and it withdrew the node. It now asks first.

Standby as a mark of `Close` was not built. A poller that syncs sets the same mark, and so does a node that answers no polls of its own, so a `Leave` would be undone again.

## Test

`TestOnlyTheLastPollerOfANodeWithdrawsIt`, `TestAPollerThatIsClosedAtOnceWithdrawsOnlyANodeThatNoOtherHolds`, `TestClosingOnePollerUndoesNoLeave` and `TestAPollerThatAttachesWhileTheLastClosesKeepsTheNode`.

## Cost

Two processes can share a daemon only with one key and a forwarded port. If the old one closes after the new one has attached, the new one must call `SetServing(true)` on its client.
