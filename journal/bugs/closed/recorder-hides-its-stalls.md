# The audit's recorder hid its own stalls

Fixed. Found by two trials on one starved core.

## How it showed

Replies lay unread for 10 s, and so failed `ages and expiry` and `no stale vote`. The report said that the recorder's longest stall was 203 ms, which put the blame on the daemons.

## Cause

Only the naps between two readings of `/proc` were timed. On a starved core the readings took nearly all the time, and the seconds that passed in them had no nap, and so a stall of 0.

## Fix

A stall counts from the last waking. No check uses the figure, so no verdict changes.

## Test

`TestAStallDuringTheReadingsIsRecorded`, in virtual time.

## Cost

The longest stall is now at least as long as a reading. Earlier reports can understate theirs.
