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

A joiner holds a pending block back while votes call a rival final, and takes the rival if they are more than liars have (`snowman/dispute.go`). Two versions that went by shares of the votes still forked. [returners-chance-fork](returners-chance-fork.md) has the rule that counts prefixes.

Three things go with that:

- The crowd's majority can't take from a joiner a block that more prefixes call final than liars hold. It would undo each change as it came.
- A joiner finalises nothing by votes in its first 5 to 20 s of polls, in which it may not have heard of the rest.
- A validator that has had no vote for 20 s, by the wall clock, is a joiner again. A crowd that was cut off or frozen has the same old blocks as one that restarts. The first draft counted refused polls, and the tester pointed out that a frozen process makes none.

## Test

`TestACrowdThatComesBackGivesUpBlocksThatTheRestNeverSaw`. Without the fix its two cases with 82 stale validators fork, with a restart and without. `TestLiarsWhoCallARivalFinalOnlyDelayAJoinersBlock` guards the other side: a block that is final at one absent node outlasts liars who call its rival final.

## Cost

After a split or another halt of 20 s, new blocks start 5 to 20 s later, as after a restart of all. A liar can make that 20 s.

A rest that is all away is [the case that stays open](joiners-few-founders.md).

## What failed, or was not built

**Taking any rival that is called final,** as a joiner does above its tip, was not built. After a restart of all, one liar could then replace a block that one node had finalised.
