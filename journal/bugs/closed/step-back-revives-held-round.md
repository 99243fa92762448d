# A date that was set back after a freeze revived a round that `WhenDue` held

Fixed. Found by repeating `TestNothingStalePassesOnAnyLinkAtAnyInterval`, which failed once in some dozens of runs. It was not tried on daemons.

## How it showed

At an interval of 17 s, a machine was frozen for an hour while `WhenDue` held a round, and its date was set on. Some seconds later the date was set back by months. `WhenDue` then yielded the round, whose peers were an hour old.

## Cause

`WhenDue` sums the date's steps forward, but only sees those between two of its readings. It made none while a round was not yet due, nor for one that had expired by the date anyway. So it saw only the net step, which was backward.

## Fix

It reads the date every 250 ms while it holds a round.

## Test

`TestADateThatIsSetBackAfterAFreezeRevivesNoRoundOfWhenDue`, whose case of 600 ms failed before. Its case of 5 s passed before too.

## Cost

A few more wake-ups at long intervals. Two steps that cancel within 250 ms, or while the application's loop is busy and no round comes, are still unseen. That is [a freeze that no date shows](../open/frozen-machine-serves-stale.md).

That this caused the property's one failure is a reading of its log. The failure did not recur in 249 runs of the old code, nor in 244 of the new.
