# A split during a rolling restart forked the example chain

Fixed; no release had it in this form. Found by a tester of the chain, in the fix of [split-through-prefixes](split-through-prefixes.md).

## How it showed

On real processes, with the right floor and no liar or newcomer. 24 prefixes had two validators each, and two of them a third. All but the first of each prefix were stopped by Ctrl-C, and started again. Between the two a split began. Each side had the first validators of 12 prefixes, and those that came back in the other 12. In two runs of two, one validator of each side finalised blocks of its own within 30 s. When the same validators were killed instead, none did.

## Cause

A farewell excused a host at once. So a side missed none of those that came back on the other, and counted 12 prefixes whole and 12 by half. That is 75% of the network, and 72% are enough. Newcomers who came in a split did the same for a side: each took a share of its prefix at once.

A validator does not count itself, so at this size only the two with a neighbour on their side got there. By calculation all who stayed do from about 40 prefixes on, or under a floor of seven tenths.

## Fix

A roll changes only after the hosts that it had have been enough without the change.

- A farewell excuses nobody. It only stands in for an heir: the host is missed until it has been silent for three calls, and those end only while the rest are enough.
- A newcomer is on trial, and makes up for no absent host of its prefix, until the others have been enough in a *muster* that began after it came. That takes seconds in a whole network, and never happens in a split. It covers a leaver that comes back after it has been struck off.

The saved roll has both marks. An older one has neither, and opens as before.

On real processes, with three validators in each of 24 prefixes of which two restarted, the chain forked before the fix. With it neither side finalised a block in 140 s, all logged why, and the chain went on after the heal. A rolling restart of 50 in quarters went on. Each is one run.

## What was not built

Keeping the excuse, and only putting those who come back on trial. If three quarters leave and come back cut off, they are enough by the roll that they left with, and the quarter that excused them is too. Counting a leaver as half missed would let 44% leave at once, but two sides could then have 67% each, which is enough under a floor of seven tenths.

## Test

`TestNoHalfHasEnoughInASplitDuringARollingRestart`, `TestFewWhoStayHaveTooLittleWhileMostRestart`, `TestNewcomersMakeUpForNobodyInASplit` and `TestValidatorsThatSayTheyLeaveAreMissedForSomeMinutes` fail without the fix. `TestHostsThatLeaveAFewAtATimeHaltNoChoice` has a quarter leave each eight minutes.

## Cost

- While over about a fifth are stopped in shared prefixes, the chain pauses. If they have left for good within 8 minutes, [it halts](leavers-halt.md) until it gets `-forget`.
- It also [halts](replaced-halt.md) if over about a fifth are replaced at once, in their own prefixes, by hosts with new addresses and new IDs. That took over half before.
- In the model of 200 prefixes of 50 hosts, which overflow the roll, backing takes 66 s and not 49. The smaller models are unchanged.

A muster needs nine tenths of the required prefixes. Where validators hold fewer, or over 1,024, no trial ends, and newcomers count among themselves as they did. Those who leave over half an hour, and come back cut off, are [another bug](joiners-few-founders.md).
