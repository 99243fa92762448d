# The timer's own node takes a file that its peers refuse

Fixed. [The bound on the timer's key](../../timers-key.md) caused it, and a tester of that found it before a release.

## How it showed

- The timer had taken its steps, and its daemon was restarted. It then published one more, which no peer took.
- It ran once under a clock that was 3 days off. Every later run exited 2, since most peers had refused its node's file.

## Cause

The days that steps had used up were not saved. And the timer published nothing at a node whose file peers refused, though its next would have mended that.

## Fix

The allowance is kept among the signed files, in an entry that earlier releases skip. One from a clock that was ahead is dropped. The timer goes on if its own last file has a date in the future, or over 36 hours ago.

## Tests

`TestARestartRenewsNoAllowance`, `TestTheTimersNextFileUndoesAWrongClock`, `TestATimersNextFileIsNotDoubtedForItsLastWhichPeersRefused` and `TestTheTimerGoesOnAfterPeersHaveRefusedOnlyItsDate`.

## Cost

A timer whose files peers refuse for another reason exits 0 on every other day, and 2 on the rest.
