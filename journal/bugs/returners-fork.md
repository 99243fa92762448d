# Validators that came back after a loss forked the example chain

Fixed. Found by a tester of the connectors.

## How it showed

On real processes, with default settings and no liar:

1. Run 104 validators. Cut 82 of them off, and kill those 4 s later.
2. Lower the floor of the other 22, as after any loss, and let them finalise new blocks.
3. Start the 82 with their old disks.

In two runs of two, six of them finalised other blocks at heights that were final at all 22. With a cut of 2 s, one run of two forked, and with no cut one run did not. If the 82 make no blocks, they take the chain of the 22.

## Cause

A joiner heeds only those final blocks that lie on top of its preferred tip. These had a pending block that the 22 never saw, so they ignored every vote of the 22. They had the votes and the backing to finalise that block themselves.

## Fix

A joiner compares, at each pending height, the votes that call its own block final with those that call a rival final (`snowman/dispute.go`). If the rival has more, it finalises nothing from there on, and counts for 20 s. Over 18% is more than liars get, so it takes the rival. Under 15% it goes on with its own. Between the two it waits.

As first landed, that still forked when 110 came back to 22, in two of the tester's two runs. The rest had 16.8% of the votes, and at two validators chance took the count under 15%. So a share must be under 15% by three standard deviations, which is 12.3% after 20 s. The wait for a block above the tip had the same mistake.

Three things go with that:

- The crowd's majority can't take from a joiner a block that over 15% call final. It would undo each change as it came.
- A joiner finalises nothing by votes in its first 5 to 20 s of polls, in which it may not have heard of the rest.
- A validator that has had no vote for 20 s, by the wall clock, is a joiner again. A crowd that was cut off or frozen has the same old blocks as one that restarts. The first draft counted refused polls, and the tester pointed out that a frozen process makes none.

## Test

`TestACrowdThatComesBackGivesUpBlocksThatTheRestNeverSaw`. Without the fix its two cases with 82 stale validators fork, with a restart and without. `TestChanceMakesNoJoinerTakeASixthForLiars` fails without the margin. `TestLiarsWhoCallARivalFinalOnlyDelayAJoinersBlock` guards the other side: a block that is final at one absent node outlasts liars who call its rival final.

## Cost

After a split or another halt of 20 s, new blocks start 5 to 20 s later, as after a restart of all. A liar can make that 20 s. Liars with 14% of the votes can make it over two minutes, and with 15% they can hold joiners for ever.

Liars with over 18% of the votes can turn joiners from a pending block, which forks the chain if that block is final at fewer nodes than the liars have. A rest with 15 to 18% of the votes can halt the chain until the shares change. A smaller rest is [the case that stays open](joiners-few-founders.md).

## What failed, or was not built

**Taking any rival that is called final,** as a joiner does above its tip, was not built. After a restart of all, one liar could then replace a block that one node had finalised.
