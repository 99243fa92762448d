# The adapter's lease undoes Leave

Fixed. Found by a tester of the connectors.

## How it showed

Two of 14 real voters called `Leave`, one on `Poller.Node()` and one on its daemon's client, and exited when it had returned nil. In the next 35 s peers asked each of them between 591 and 930 times, in two runs of two.

## Cause

The lease called `SetServing(true)` every 2 s. `Close` withdraws the node but stops answering at once, and `SetServing(false)` is only standby.

## Fix

The lease offers a node once, and again only if its uptime shows a restart. Renewals only end standby for 10 s.

## Test

`TestARenewalUndoesNoLeave`, for an embedded node and a daemon.

## Cost

[Two processes that share a daemon](old-poller-withdraws.md) must offer it again after one closes.

## A restart undid it too

A later tester of the connectors read that a daemon which restarted during a leave was offered again, by the lease and by gossip. A daemon that is out of the samples can't say why, and an operator's `set-serving` before an upgrade must not last for good. So the client states it, by `HasLeft`, and both then withdraw a daemon that has restarted. A new poller still offers it. The tests are `TestARestartOfTheDaemonUndoesNoLeave` and `TestADaemonThatRestartsAfterALeaveStaysOut`.
