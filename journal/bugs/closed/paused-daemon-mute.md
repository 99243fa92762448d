# Beside a stalled daemon, a validator says nothing, and Ctrl-C does not end it

Fixed. Found by a tester of the connectors.

## How it showed

Beside a stopped daemon, one validator logged nothing for 100 s, and another still ran 100 s after Ctrl-C.

## Cause

A halt's minute was counted in polls, and `Leave` had no deadline.

## Fix

A job of its own logs halts by the clock, and names a stalled sampler or disk. Each try at leaving has 35 s.

## Tests

`TestAHaltIsLoggedEachMinuteWithWhatItWaitsFor` and `TestALeaveEndsThoughTheDaemonHasStalled`. In the tester's script the halt is logged, and Ctrl-C takes 35 s.

## Cost

None.
