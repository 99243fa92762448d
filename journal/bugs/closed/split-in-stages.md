# A split through the prefixes that comes in slow stages forks the example chain

Fixed by [finality with certificates](../../finality.md). Found by a tester of the chain, with a first stage of [three minutes](roll-strikes-other-side.md).

`TestTwoLyingSignersNeitherForkNorHaltTheChain/split-in-stages` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

Two validators share each prefix. For over four minutes each half hears only enough of the other half to go on, and strikes the rest off its roll. Then the split becomes whole, and a half is enough by itself. On real processes, with 50 validators and a first stage of 510 s, both halves finalised blocks of their own.

## Cause

The roll struck off a host that had been silent for 6 minutes. To one validator, the first stage looks just like a crash of those hosts for good, so a longer wait only moves the line.

## Fix

Silence alone strikes nobody off. A host goes if it has been silent for 6 minutes, and has said that it leaves or has an *heir*: a host that has come to its prefix since its last vote, and stays. So a prefix's roll does not shrink in a stage of any length. The same run now finalises nothing in the split, and goes on 34 s after the heal.

The operator can tell a crash from a split. `-forget` is that word, and the log names it.

## What stays

If newcomers come in the first stage, each half takes them for the heirs of those that it misses. In a model of 30 prefixes of two hosts, 14 newcomers give a half enough.

No rule on a roll ends that and also lets a chain outlive its hosts. A half hears the same votes as when those hosts have crashed and been replaced, which a churn of 3% a minute does to half of them in 23 minutes. A roll that ignores heirs halts there. And it would still fork once each half had gained 1.6 times its own number, since it must admit newcomers. To refute this, name something that a half hears in the one case and not in the other, which liars can't give. Asking peers whether they still hear a host was weighed, and not built: liars could keep every dead host on the roll, and a stage that leaves the host no such peer passes anyway.

A tester tried to refute this by reading. It holds for hosts that a stage cuts off from everybody, but not for the stage that was shown: there common peers could pass on a silent host's own signature of a recent block, which liars can't make for a dead host (not built).

[A trial for newcomers](restart-in-split.md) stops those who come once the split is whole. It does not stop those of the first stage, in which each half has enough to end their trial: the model forks with it as before. Hosts that restart by Ctrl-C in a first stage, and come back out of a half's reach, are struck off there too, at most 28% in 6 minutes.

## Cost

Hosts that crash for good, and get no heir in their own prefix, are missed for ever. Once they are [22 to 28%](leavers-halt.md) of the prefixes that stay, by each prefix's share, the chain halts until the validators restart with `-forget` or the floor is lowered. It halted before only if they all went within 8 minutes. b4fec10 went on. A validator that was away while so many went finalises only by catching up, until it is given `-forget`.

This is how long a model went on, with 3% of the hosts killed each minute, and replaced in random prefixes. None left by Ctrl-C, which needs no heir with [all who hear of it](leavers-unheard.md). Each is one run.

| Hosts | Prefixes that they may be in | Halts after |
|---|---|---|
| 48 | 24 | 36 min |
| 440 | 110 | 32 min |
| 200 | 200 | 48 min |
| 200 | 400 | 164 min |
| 200 | 2,000 | not in 10 h |

The chain also halts if over half are killed within 8 minutes, or [over a fifth at once](replaced-halt.md), and replaced in the same prefixes, with both a new address and a new node ID.

## Test

`TestASplitThatComesInStagesLeavesHalfWithTooLittle` has stages of up to two hours. `TestASilentHostGivesItsPlaceOnlyToANewcomerWhoStays`, `TestHostsThatGoAFewAtATimeAreMissedHoweverSlowlyTheyGo` and `TestAFullRollDropsDeadPrefixesBeforeItThinsLiveOnes` hold the rule. `TestHalfHasEnoughIfTheNetworkGrowsInAFirstStage` shows the fork that stays, and `TestCrashesHaltAChoiceIfNoNewcomersComeToTheirPrefixes` the halt.
