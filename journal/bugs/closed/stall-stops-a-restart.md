# A stall of a second stopped a daemon's restart

Fixed. Found by an overloaded run of the lab, with 250 daemons on one core.

## How it showed

One of 25 daemons that had been killed exited as it started again: "the socket may be in use: dial unix node125.sock: i/o timeout".

## Cause

A daemon dials the socket that it finds, and removes it only if the call is refused. That dial had a timeout of a second. But a dial of a Unix socket never waits for the listener: with a full queue it fails at once. So the timeout could pass only while the daemon itself stood still.

The commands had the same dial. After such a stall they chose a user's dead socket over the packaged daemon's.

## Fix

Neither dial has a timeout.

## Test

`TestAStaleSocketIsReplacedThoughTheProcessStalls` stops a process for 1.1 s while 64 threads replace stale sockets. About 20 of them failed in each of three runs before the fix. `TestAListenerThatAcceptsNobodyHoldsUpNoStart` holds that no timeout is needed.

## Cost

None.
