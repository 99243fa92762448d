# `publish` gives a plain error if the daemon dies after saving the file

Fixed; no release had it. Found by a tester of the operator's tools, in the fix of [slow-rename-publish](slow-rename-publish.md).

## How it showed

Each sync took 1.5 s, and the daemon was killed 2.2 s into a `publish`, after the rename. In 21 of 23 tries the command said only "cannot reach a daemon: connection refused", and the file was in force after the restart. In the other two it said that there was no verdict. After a kill before the rename nothing had changed.

## Cause

The client marks its calls as safe to repeat, so the call is sent again, and that dial fails. `Client.explain` then drops the error by which `awaitVerdict` knows that a call was made.

## Fix

Once the daemon has answered the first call, every error of the connection means that there was no verdict, also for `reset-reach`. The same tester saw `publish` advise to start a daemon when its file was missing. Only an error of the socket gets that advice.

## Test

`TestASavedChangeIsNeverReportedAsOneThatFailed`.

## Cost

A daemon that stops just before the call gets the same sentence.
