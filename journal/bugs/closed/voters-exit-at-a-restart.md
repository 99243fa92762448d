# The Python voters exit when their daemon restarts

Fixed. Found by a tester of the clients.

## How it showed

voter.py and answer.py ended at the first hang-up, so each upgrade of a daemon took its node's votes away. They waited for good on a daemon that was paused.

## Cause

They had no loop, and took every failure for an `OSError`.

## Fix

They tell a daemon that is away, or silent for 10 s, from one that rejects a call. They wait for the first, and say so each second. An absence ends the voter's streak. A socket that they may not open still ends them.

## Tests

`TestPythonVotersOutlastTheirDaemonsRestart`.

## Cost

With a wrong path they print why, and go on waiting.
