# Late attackers and a chance count passed for a full router

Fixed. Found by [rerolling the seeded tests](../../rerolls.md), in the core's model. It is what [an earlier fix](one-choke-halts-for-an-hour.md) left, and was in 0.9.2. Neither the bug nor the fix was run on daemons.

## How it showed

In a cut of 34%, attackers answered 1.5 s late while a node refused. Of 1,200 nodes, 12 took that for a full router, which holds a node to its floor for 35 s or more. `TestAttackersWhoAnswerLateDoNotPassForAFullRouter` allows one in 60, and failed on 2 of 20 rerolls.

## Causes

Seven such chokes were traced.

- Three had a count of 57 to 60% from 105 to 140 tries, where the truth was 66%. Under 60% the late share need not rule out attackers, and any count under that would do.
- Four ruled out attackers at 1,200 to 10,000 to one. The rule asked for 1,000, but a node looks at every step.

## Fix

The count must lie 2.5 standard errors under 60%, or else the odds must be 100,000 to one. The full routers of the tests give counts of 29 to 46%, which are over 4.7 standard errors under it.

None of 1,200 nodes now chokes.

## Cost

A router that leaves a count of just under 60%, and few late answers, is noticed later. Over four rerolls the five cases of the routers' test served the same in 17 of 20, and within 1.5 points in the others.

## Test

`TestChanceAndLateAttackersDoNotAddUpToAChoke` has four of those runs, which choked before the fix. The test that found it is unchanged.
