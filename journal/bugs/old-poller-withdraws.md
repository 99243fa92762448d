# Closing one poller withdraws the daemon of another for good

Open. Found by a tester of the adapter, in the fix of [adapter-undoes-leave](adapter-undoes-leave.md). b4fec10 recovers.

## How it shows

Each of 14 real applications attached two pollers to its daemon, for two versions of a protocol. Four closed the old one. Their daemons stayed `not-serving`, and all 14 refused samples for the 130 s that were watched, in two runs of two. With no poller closed all served. Under b4fec10 the four were offered again within 5 s, and all served at the next look, 55 s later.

## Cause

`Close` calls `SetServing(false)`. The other poller's lease offers a daemon only once in each of its runs, so that it undoes no `Leave`. It can't tell a `Leave` from another poller's `Close`.

By the code, `SetServing(true)` on the client or a restart of either program ends it.

No fix was tried. `Close` could leave a mark that `Leave` does not, such as standby, for the other poller to see. The old bug cost votes at every leave, and this one needs two pollers on one daemon, so its fix stays.

## Test

`TestClosingOnePollerWithdrawsTheNodeOfAnother`.
