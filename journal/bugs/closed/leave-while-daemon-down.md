# Ctrl-C during a daemon's restart does not leave

Fixed. Found by a tester of the connectors.

## How it showed

Four validators got Ctrl-C while their daemons were down for a second. Each exited at once with status 1, and its daemon came back offered, so peers went on asking it. That was one run. The same follows a restart in the last second of a leave.

## Cause

`leave` ended at the first error of `Leave`, where the other jobs wait for the sampler. And `watch` looks only once a second.

## Fix

`leave` tries again each second. If the daemon stays down for 30 s no peer samples it any more, and the validator exits with the error.

## Test

`TestALeaveWaitsAWhileForADaemonThatIsDown`.

## Cost

A validator whose daemon is gone takes 30 s to exit. A restart in the last second of a leave still goes unseen.
