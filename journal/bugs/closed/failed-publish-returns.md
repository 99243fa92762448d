# A publication that has failed takes effect after a restart

Fixed. It came back when [the undoing was cut](../../what-can-go.md#6-undoing-a-change-on-the-disk-gone), and a tester saw it in 15 of 94 tries under faults.

## How it showed

`publish` or `reset-reach` reported a slow or failing disk. The node was killed before its next save, and started with the change.

## Cause

The write went on after the verdict, and only a later save took it back.

## Fix

The undoing of 0.8.2 is back. The new and the old contents are both written under other names, which no start reads. Only then is the new one renamed into place, and after any failure the old one is renamed back before the verdict.

## Tests

`TestAChangeIsInForceAndOnTheDiskIfAndOnlyIfItIsConfirmed` and `TestAFailedResetLeavesTheDiskOfANodeThatHasNeverServed` look at the disk at once again. `TestTheVerdictWaitsForARenameThatCannotBeCalledOff` is back.

## Cost

62 lines, and a second write for each such call. If a rename stalls, the verdict waits for it, however long. A disk that takes the change, and then refuses the rename back or loses power before its next sync, can still bring the change. No order of writes prevents that, and the error says so in those two cases only.
