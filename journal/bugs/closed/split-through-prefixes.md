# A split that runs through the prefixes forks the example chain

Fixed by [finality with certificates](../../finality.md). The Snowball examples no longer call anything final. Found by a tester of the connectors.

`TestTwoLyingSignersNeitherForkNorHaltTheChain/split-through-prefixes` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

On real processes, with default settings, the right floor and no liar. 24 prefixes had two validators each, in different /24s. For 30 s the packets between two halves were dropped, with one validator of each prefix in either half. All 24 of each half finalised blocks of their own, in two runs of two. When the same validators were split evenly between the prefixes, none did.

## Cause

The floor and `backing.Count` both count prefixes, and each half has all of them. So no node refuses, and nine tenths of the required prefixes vote for each half's block. The argument in `backing` assumes that a prefix is on one side. Snowball and `voter.py` counted in the same way.

## Fix

`backing.Roll` has the hosts that have lately voted in each prefix, and a prefix counts by the share of them that back a choice. Backing by 300 draws needs a mean share of four fifths. The silent are [struck off](split-in-stages.md) only for a newcomer, and after three calls of two minutes. A host is an IP address, since keys cost nothing and all at one address are on one side. Attackers with many addresses weaken only their own prefixes, and a full roll takes room from the fullest prefix. The chain saves its roll, and takes it back after any restart.

A new validator has no roll. On real processes, four that got empty disks in such a split joined their sides, and three finalised blocks there. So it is a *stranger*, which finalises only what is proven final elsewhere, until that includes a block newer than its joining (`snowman/stranger.go`). Others have then found the network whole while it listened.

## What stays

Where nobody has heard the other side, each side takes itself for the whole. That is so at a launch, at an upgrade of all from b4fec10, and for Snowball: on real processes, voters that were started in such a split decided both colours.

If the daemons started in the split too, no fix can exist. A side has the same settings, disks and packets as a whole network of one host in each prefix, which must decide. To refute this, name a difference. The floor could carry one, if it counted hosts, but that is another network file.

A daemon that was up has drawn the other side. "Try seeding a voter's roll from its daemon's census" had Snowball and `voter.py` miss each host of the census until it voted or was drawn again. In the same real split 2 of 48 voters decided, one for each colour. The census starts afresh when its draws change: 22 s into a split some daemons named no host of the other side, and after 43 s over half. So it could guard only a split's first seconds, while in a model it made a decision among 1,000 hosts take 78 s. It was dropped. The daemon would have to keep a roll of its own and publish it, which was not built.

A roll holds 1,024 hosts, so a larger network is not protected. Nor is a smaller one until its hosts have been heard, which is slow in a crowded prefix: real nodes sampled 22 to 24 of one prefix's 40 hosts in two minutes.

A tester tried to refute the argument by reading, and names one difference: only one side hears most of the seeds, as the chain's launch already demands. Snowball could demand it too, but would then stop while half of the seeds give no vote, and hostile seeds can answer both sides, so it is no whole fix.

## Test

`TestHalfOfEachPrefixNeverHasEnough` has networks of 48 to 800 hosts, and splits of 8 minutes. `TestAttackersWithEverNewHostsNeitherHaltAChoiceNorEmptyTheRoll`, `TestAValidatorThatStartsInASplitIsNotTheFirstToFinalise`, `TestAStrangerIsOneAfterARestart`, `TestARestartInASplitThroughThePrefixesFinalisesNothing` and `TestOneOfTwoValidatorsInEachPrefixFinalisesNothingAndSaysWhy` hold the rest. `TestHalfOfEachPrefixHasEnoughForOneWhoNeverHeardTheRest` shows what stays.

## Cost

None with one host in each prefix, if each keeps its address or [its ID and prefix](moved-halt.md). In a model with silent attackers, backing took 4 s among 24 prefixes of two hosts, 34 s among 110 of four, 49 s among 200 of 50, and 16 s among 5,000 of ten. It took at most about 20 s before. The model draws a prefix's hosts evenly, which real nodes do not, so crowded prefixes take longer.

If all validators are replaced before one more block is final, only strangers are left, and the chain halts until they get `-launch`. A real run that emptied all 24 disks within a minute did so. [Hosts that crash](split-in-stages.md) can halt it too. The log says so in both cases. [Those who leave](leavers-halt.md) say so, and are missed for only some minutes.
