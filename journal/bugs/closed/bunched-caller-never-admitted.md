# Under the floor, a caller that takes its rounds in bunches is never admitted

Fixed; no release had it. A tester who checked the record of real daemons found it.

## How it showed

At 22% lost, a stream with `bunch: 12` and a caller of 20 rounds every 3 s got no round, and were told that they were too slow. Both now get all.

## Cause

In its trial a user could be only a second ahead, so that no single burst would pass. Any longer gap began the trial again.

## Fix

A trial that begins after a gap of up to 15 s lets the user be that far ahead, and is longer by as much. One burst still can't pass it.

## Test

`TestUsualPaceWillDoInBunches`, with gaps of 1 to 10 s.

## Cost

A caller that falls behind by a pause of up to 15 s waits that much longer.
