# `status` has volunteers install a file that only the timer's key has signed

Fixed. Found by a tester of the operator's tools.

## How it showed

An attacker with 10 of 26 nodes at one provider, and the timer's key, announced `next-asmap=none`. Every node's `Next` line said to install what `network show` prints. All 16 volunteers did, and the provider's share went from 6.9% to 40.8%. The same key could also set any floor, set every size aside, add seeds and bring an announced date forward.

## Cause

A timer's signature counted for every setting but the keys. And the advice made a local file, which is trusted whole, of what peers had given.

## Fix

A node takes a timer's file only if [the timer's job could have made it](../../timers-key.md). The advice sends volunteers to the publishers, and `network show` says when only a timer vouches for a file.

## Tests

`TestATimersKeyChangesNothingButTheFloorAndItsDate`, `TestNoRunOfAThiefsFilesOutpacesTheTimer` and `TestNodesRefuseAThiefOfTheTimersKeyAndANewcomerStillFollowsTheTimer`. `TestEveryNodeFollowsAnHonestTimerWhateverItHasMissed` guards the other side.

## Cost

It is [with the decision](../../timers-key.md#cost). [One case is left](../open/timer-thief-misleads-newcomer.md).
