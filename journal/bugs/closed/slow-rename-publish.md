# `publish` fails on a slow rename, and a restart publishes the file

Fixed. Found by a tester of the operator's tools.

## How it showed

Each rename of one daemon was delayed by 12 s. `publish` exited 2 with `deadline_exceeded`, and the old serial was in force. The daemon was restarted with SIGTERM, and 10 of 10 nodes then had the file.

## Cause

The rename that puts the file in place can't be called off, so the node waited for it, and for the one that took it back. The command gave up after 5 s, and reported a failure that the node had not decided.

## Fix

`publish` and `reset-reach` wait for the node's verdict, with no deadline. They first ask for the status, so a paused daemon still fails in 5 s. The node also tries a rename before it changes anything, so a disk whose renames are all slow fails in 4 s, for every client. In the tester's case `publish` then said that nothing had changed, and no node had the file after the restart.

## Tests

`TestAChangeIsOnTheDiskIfAndOnlyIfItIsConfirmed`, `TestTheVerdictWaitsForARenameThatCannotBeCalledOff` and `TestASavedChangeIsNeverReportedAsOneThatFailed`.

## Cost

One more rename and one more call. A disk that hangs in the last rename holds up the command.

## What no fix can cover

A daemon that dies between the change and its reply leaves any caller without a verdict. The command then says so, and repeating it is safe. The same holds for an API client that sets a deadline of its own. The power cut in [publish-slow-disk](publish-slow-disk.md) also remains.

The undoing on the disk has since [been taken out](../../what-can-go.md#6-undoing-a-change-on-the-disk-gone).
