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

A host goes only when it has missed ten calls in a row, which take 20 minutes or more. A call still ends only once its voters are enough by themselves, so a clean split of any length costs the other side two at most. The count is saved with the roll.

## Test

`TestNoMomentOfASplitOrOfItsHealStrikesTheOtherHalfOff`, `TestASplitThatComesInStagesLeavesHalfWithTooLittle` and `TestRestartsDoNotKeepASilentHostOnTheRoll`.

## Cost

Hosts that crash for good are missed for 20 minutes, and not for 2 to 4. `TestHostsThatGoAFewAtATimeAreStruckOff` now takes that long between its steps. [A slower split](split-in-stages.md) still forks.
