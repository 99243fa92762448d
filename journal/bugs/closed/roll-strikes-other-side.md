# The roll struck off the other side of a split

Fixed. Found by a tester of the chain, in the fix of [split-through-prefixes](split-through-prefixes.md).

## How it showed

On real processes, with two validators in each of 25 or 30 prefixes and no liar, an even split through the prefixes forked the chain in three ways:

- It began just after a roll's call had, and lasted two minutes.
- It lasted 200 s, and the fork came at the heal.
- A quarter lost another quarter for three minutes, and then the split was whole.

## Cause

A call struck off all who had missed it, as soon as 72% had voted in it. Those can be one side and nearly half of the other. The side was then over 72% of what remained.

## Fix

A host goes only when it has missed three calls in a row, which take six minutes or more. A call stops halfway until its voters are enough by themselves. So a clean split of any length costs the other side one call at most, and a heal gives every host a minute more to be heard. The count is saved with the roll.

Ten calls were tried first, in "Have the roll forget slowly, and let a new maker join a still chain". The tester saw that a churn of 3% a minute then fills the roll with dead hosts, and a test of that halted.

## Test

`TestNoMomentOfASplitOrOfItsHealStrikesTheOtherHalfOff`, `TestASplitThatComesInStagesLeavesHalfWithTooLittle`, `TestAHealGivesEveryHostTimeToBeHeard`, `TestAChurnOfThreePercentAMinuteHaltsNoChoice` and `TestRestartsDoNotKeepASilentHostOnTheRoll`.

## Cost

Hosts that crash for good are missed for 6 to 8 minutes, and not for 2 to 4. [A slower split](split-in-stages.md) still forked, so they now also need an heir.
