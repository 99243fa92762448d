# Joiners can't see a chain whose holders are all away

Fixed by [finality with certificates](../../finality.md). Found by the developer who fixed joiners-fork, and by a tester of the chain.

`TestTwoLyingSignersNeitherForkNorHaltTheChain/joiners-few-founders` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

Joiners of the example chain finalised other blocks than its holders had. These cases are mended:

- New validators gave up on a few founders who sent no block for 5 minutes, followed liars in 21 prefixes, or built on a part of the chain while the founders were away. Tests showed these.
- On real processes, 48 joiners launched a second chain while 21 founders were down, under the founders' floor or one a little low.
- A crowd that came back took a rest for liars if few of it were up. A test showed this.
- On real processes, 24 validators were replaced by 24 in other prefixes. When those were killed and the old ones started, the old ones finalised other blocks.
- On real processes, 24 validators were replaced four at a time, and came back while the new ones were away. 19 finalised another block. Those who had gone early had heard too few of the rest to wait for them.
- On real processes, the same happened when the old ones were [paused and not stopped](paused-crowd-fork.md).

These stay:

1. A rest goes on, and a crowd that meets the floor comes back while every one of the rest is away. The operator has lowered the floor for the rest, or replaced the crowd by it a few at a time, and the last of the crowd to go do not come back with the others.
2. 21 to 120 new validators start without `-launch` while every holder is away, under a floor that they meet, and most of their file's seeds are among them.
3. A replaced crowd comes back whole, while the rest are away, and nothing shows it that the chain went on. A tester found this with a turnover in which no block was made. Tests show it too for validators that were away for under two minutes, and for last ones to go that were paused for under 20 s.

## Cause

A joiner took silence, and claims that were few, for proof that the chain ended at its tip.

## Fix

The store records whether a validator has ever joined. One that has not only follows (`snowman/follow.go`): it opens no height and is first to finalise no block, however long it waits. So new validators can only copy a chain. A launch without the word needs the votes of most seeds, and goes by the live count as well as the floor (`snowman/launch.go`).

One that has joined before ignores a claim only if those who make it and those who are silent are fewer than the 16 that a Quorum needs. After a restart it also only follows while those on its saved roll who have not voted since could meet its floor by themselves (`snowman/await.go`).

One whose roll is over two minutes old, and which lacks a block that is proven final, is a stranger again (`snowman/stranger.go`). So of a crowd that comes back, if blocks became final all through its going, only about the last seventh to go may finalise first, and those have the rest on their rolls. That alone still forked four of the 24, since the crowd's fresh blocks ended their wait. So one that joins while it awaits others is a stranger too. In one run none then finalised a block, and all went on within about a minute of the new ones' return. A validator that has joined before later ones come back is not covered, nor is one whose roll an earlier release has saved.

## Why the rest can't be fixed

A rule is a function of a validator's disk, flags, network file and what it hears.

In case 1 these are the same as at a restart of all in which the 22 of the rest stay down for good. The chain promises to go on there. A rule that waits whenever 16 prefixes are silent would end the fork under a lowered floor, and would halt every network of over a few hundred prefixes after each outage, since that many are always silent. Liars in 16 prefixes could cause that halt at will, by falling silent. And if the crowd has never heard of the rest, nobody that it knows is silent. To refute this, name something that the crowd can observe and that the rest's going on has changed. The operator does know: with `-trust` the crowd waits for the rest.

In case 2 they are the same as at a launch by the README's commands. Asking for `-launch` at every launch would end it, and would stop those commands. That was weighed, and not kept. Asking for every seed's vote was built, and stopped a launch that had one seed down.

In case 3 with no block, one that went early hears just what it would after a restart of all, with a few newcomers down. Making a stranger of every validator that was long away was tried. It ends this fork, and halts every restart of all that takes over two minutes, which the chain promises to survive. The last to go do know better, but a vote has no way to say so, and they may be as few as liars. Having them withhold their votes was weighed, and not built: at a restart everybody awaits everybody at first. The two short times are choices and no impossibility. Without them a rolling restart could leave only strangers, and each lost poll would make a joiner.

With a floor far under the live count, a validator also can't count the silent whose daemons are down. And a crowd that has joined under such a floor forks in a split like any other.

A tester tried to refute this by reading. Case 1 holds under a lowered floor, and for a replaced crowd whose last to go stay away. Case 2 is a choice and no impossibility, since `-launch` at every launch ends it.

## Test

`TestACrowdWithPartOfTheChainAddsNothingWhileTheFoundersAreAway`, `TestACrowdFinalisesNoPendingBlockThatTheFoundersLeftItWith`, `TestANewValidatorNeverGivesUpOnFoundersWhoSendNothing`, `TestReplacedValidatorsThatComeBackWaitForThoseWhoReplacedThem`, `TestAValidatorThatWasLongAwayIsNotTheFirstToFinaliseIfTheChainWentOn`, `TestFreshBlocksLetNoValidatorThatAwaitsOthersFinaliseFirst`, `TestARestartAwaitsOnlyThoseWhoCouldMeetTheFloorAlone`, `TestOnlyASmallNetworkThatIsAllThereLaunchesWithoutTheWord` and `TestWhereVotesCannotTellAJoinerWaitsUntilItsOperatorNamesAValidator` hold what is mended.

`TestACrowdThatComesBackGoesOnWhileAllOfTheRestAreAway`, `TestAReplacedCrowdGoesOnIfNothingShowsItThatTheChainDid` and `TestASmallCrowdWhoseSeedsAreMostlyNewLaunchesWhileTheFoundersAreAway` show what stays.

## Cost

[More waits](joiners-wait.md). A launch at which half of the seeds do not vote needs `-launch`. So do validators that restart under a floor which those who have just vanished could meet too, as after the loss of half of a network, and a crowd that comes back after those who replaced it are gone for good. A new validator whose clock is over 5 s wrong, or whose blocks all take that long to come, votes but never makes a block.
