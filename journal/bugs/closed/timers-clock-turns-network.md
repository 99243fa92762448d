# A wrong clock at the timer brings an announced change forward

Fixed. Found by a tester of the operator's tools.

## How it showed

The timer's host was 30 days ahead for one run. Its file made a change that was two weeks off, and the 10 volunteers who had yet to install it stopped. Once peers [refused such a file](../../timers-key.md), the timer's own node still had it, and the next `network set` there put the publishers' signatures on it.

## Cause

The commands build on the file in force at one node, and that node judges by the same clock.

## Fix

Peers refuse the timer's file. `publish` doubts one whose change is dated in the future, and any that is made from a timer's file which most peers refuse. It names the cure: a floor that is published at another node replaces the timer's file everywhere.

## Tests

`TestATimersKeyChangesNothingButTheFloorAndItsDate`, `TestJudgeLooksAtWhatAFileWillDo` and `TestPublishersSignNothingThatOnlyAWrongClockHasLetTheTimerSay`.

## Cost

The timer stops, and asks for a person, until that cure. Nodes of 0.9.1 still take its file.
