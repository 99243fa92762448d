# A quick restart of its daemon undid a validator's leave

Fixed. Found by a tester of the connectors.

## How it showed

On real processes: Ctrl-C at a validator of the example chain, and 10 s later a restart of its daemon. The validator exited with 0 after 30 s, and peers asked it for up to 30 s more, in four cases of four. Without the restart nobody did.

## Cause

A daemon forgets a leave when it restarts. `watch` repeated it only if the ID had changed or one of its own calls had failed, and it calls once a second. Nor did the 30 s begin again.

## Fix

`watch` reads whether the daemon is offered. If it is during a leave, the validator withdraws it, and the 30 s begin again.

## Test

`TestALeaveOutlastsRestartsOfTheDaemon` has no restart, one, and two.

## Cost

Each restart lengthens the leave. One in its last second goes unseen, like one after the validator has exited.
