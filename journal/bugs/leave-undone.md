# A quick restart of its daemon undoes a validator's leave

Open. Found by a tester of the connectors.

## How it showed

On real processes: Ctrl-C at a validator of the example chain, and 10 s later a restart of its daemon. The validator exited with 0 after 30 s, and peers asked it for up to 30 s more, in four cases of four. Without the restart nobody did.

## Cause

A daemon forgets a leave when it restarts. `watch` repeats it only if the ID has changed or one of its own calls has failed, and it calls once a second. Nor do the 30 s begin again.

## Test

`TestADaemonThatRestartsAsItselfUndoesALeave` shows it.
