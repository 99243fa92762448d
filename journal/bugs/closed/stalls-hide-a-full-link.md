# A voter that keeps stalling never finds its link full

Fixed; no release had it. Found by a tester of the fix of [stalls-pass-for-a-full-link](stalls-pass-for-a-full-link.md).

## How it showed

A daemon was stopped for 150 ms in every 400, on a link that carries half of its replies. It gave no votes, where it had given 17 to 36%, and two nodes of three refused samples.

## Cause

Each stall called off the trial that it met, and a trial lasts longer than that node ran.

## Fix

After stalls have met four trials in a row, the next ones count all the same, until one meets none. The tester's daemon then gave 32% of its votes, and refused nothing.

A reading was also excused for the sum of the stalls that it met, so for up to a minute none was complete, and the rate was never cut. That failed the test on 3 seeds of 15. The pings travel on through a stall, so a reading is now excused for the longest alone, and none of the 15 fails. `TestManyShortStallsDoNotExcuseALongQueue` shows it.

## Test

`TestALinkThatIsTooThinIsFoundFullThoughEveryTrialMeetsAStall`. Without the fix no vote comes. With it 30 to 71% of those that fit do, on ten seeds.

## Cost

Such a node can again take a link with room for full. One that stands still for a third of the time, on twice the link that it needs, gave 87 to 91% of its votes, against 88 to 92% (means of ten seeds, at two depths of queue).
