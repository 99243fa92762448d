# One passing error of accept ended the daemon

Fixed in b590f40. Found by a tester of clocks and the host's faults.

## How it showed

With ENOBUFS, ENOMEM, EPROTO, ENETDOWN or EHOSTUNREACH injected once, the daemon exited with 2.

## Cause

net/http retries only the errors that Go calls temporary, and any other stopped the node.

## Fix

The door waits 50 ms after any error but that of a closed listener, and accepts again. It logs one a minute.

## Test

`TestErrorOfAcceptPasses`.

## Cost

A listener that fails for good shows in the log, and does not stop the daemon.
