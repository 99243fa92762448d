# Joiners launched another chain without the operator's word

Fixed. Found by a tester of the connectors, in the fix of [founders-away](founders-away.md).

## How it showed

On real processes, with default settings, right floors, no liar and no `-launch`. 22 founders with five final blocks were killed. In each case the joiners finalised another block 1 in two runs of two, and all founders exited on their return.

- 100 validators joined, one of them of b4fec10. Without that one they waited for the founders.
- The founders' daemons ran on, and 48 validators joined. With the daemons down too they waited.

## Cause

A node waited only while it had no block, and took any first block that one vote named. So one validator that made a block launched the crowd.

And the word was needed only under a floor of 84 or more, since joiners were taken to meet the floor by themselves. Daemons without their application count toward it, and are passed over on standby, so about twice as many joiners as founders were enough.

## Fix

A validator with no final block and no word takes no block and finalises none, while the network has room for an absent chain. It has under a floor of 84 or more, and whenever those who have voted leave 21 prefixes unaccounted for, out of five fourths of the required. The wait ends once a first block is called final by more prefixes than liars hold, or by 21.

[joiners-few-founders](joiners-few-founders.md) has since narrowed the launch without the word, and dropped the proof by 21.

## Test

`TestAJoinerKeepsOutOfALaunchThatLeavesRoomForAChain` has both cases, liars who call their block final, and two that must not wait. `TestOneValidatorsBlockLaunchesNoCrowdWithoutTheWord` is the tester's.

## Cost

A launch with 21 prefixes that do not vote needs `-launch`, and so does one that restarts before its first final block. About four fifths of the validators must have the flag, where one was enough. Joiners [wait for founders](joiners-wait.md) who are too few to prove their block.

## What was not built

- **Taking any block that a vote calls final.** One liar would launch the crowd.
- **Dropping the floor of 84.** 100 joiners of 122 under a floor of 88, which draws no warning, leave only ten unaccounted for.
