# A split that runs through the prefixes forks the example chain

Open for a program that first starts during the split, and mended for one that knew the network. Found by a tester of the connectors.

## How it showed

On real processes, with default settings, the right floor and no liar. 24 prefixes had two validators each, in different /24s. For 30 s the packets between two halves were dropped, with one validator of each prefix in either half. All 24 of each half finalised blocks of their own, in two runs of two. When the same validators were split evenly between the prefixes, none did.

## Cause

The floor and `backing.Count` both count prefixes, and each half has all of them. So no node refuses, and nine tenths of the required prefixes vote for each half's block. The argument in `backing` assumes that a prefix is on one side. Snowball and `voter.py` counted in the same way.

## Fix

`backing.Roll` has the hosts that have lately voted in each prefix, and a prefix counts by the share of them that back a choice. Backing by 300 draws needs a mean share of four fifths. The silent are [struck off](roll-strikes-other-side.md) only once the others have been enough without them for three calls of two minutes, so only a split that [comes in stages](split-in-stages.md) gains by lasting. A host is an IP address, since keys cost nothing and all at one address are on one side. Attackers with many addresses weaken only their own prefixes, and a full roll takes room from the fullest prefix. The chain saves its roll, and takes it back after a restart within an hour.

What stays: a program that has never heard the other side takes its own for the whole. On real processes, Snowball voters that were started in such a split decided both colours. Their samplers serve, since they count prefixes, and a new node could not know better either. And a roll holds 1,024 hosts, so a larger network is not protected. Nor is a smaller one until its hosts have been heard, which is slow in a crowded prefix: real nodes sampled 22 to 24 of one prefix's 40 hosts in two minutes.

## Test

`TestHalfOfEachPrefixNeverHasEnough` has networks of 48 to 800 hosts, and splits of 8 minutes. `TestAttackersWithEverNewHostsNeitherHaltAChoiceNorEmptyTheRoll`, `TestHostsThatGoAFewAtATimeAreStruckOff`, `TestARestartInASplitThroughThePrefixesFinalisesNothing` and `TestOneOfTwoValidatorsInEachPrefixFinalisesNothingAndSaysWhy` hold the rest. `voter.py` has no test of a split. `TestHalfOfEachPrefixHasEnoughForOneWhoNeverHeardTheRest` shows what stays.

## Cost

None with one host in each prefix, if each keeps its address [or its ID](moved-halt.md). In a model with silent attackers, backing took 4 s among 24 prefixes of two hosts, 34 s among 110 of four, 49 s among 200 of 50, and 16 s among 5,000 of ten. It took at most about 20 s before. The model draws a prefix's hosts evenly, which real nodes do not, so crowded prefixes take longer.

If over 28% of the hosts fall silent within 8 minutes and their prefixes stay, the chain halts until they return or the floor is lowered. The log says so. [Those who leave](leavers-halt.md) say so, and are not missed.
