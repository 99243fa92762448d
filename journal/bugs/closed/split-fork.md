# A split forked the example chain

Fixed in 8c6c1d0 and f9ee253, and for the other examples in 2169b40. Found by a tester of the chain and the adapter.

## How it showed

110 validators with `draws-per-second = 5` were split evenly for 30 s. Their nodes served on for 12 to 22 s, and both sides finalised their own blocks. At the default of 20 draws, streaks reached 16 of the 20 polls.

## Cause

A node's view turns over in 21 s, and in a split only its own side refills it. Finality asked for 5 s of good polls, so it raced the sampler's noticing the cut.

## Fix

A block also needs *backing* (`examples/backing`), which is counted and not timed. It is either of these, since the last poll that was refused or gave the block no majority:

- Votes from nine tenths of the required prefixes. That is 72% of a network, or 65% if it has grown by a ninth since its floor was set. Half of a network and the liars are 55%.
- Votes from 300 draws made since then. In a large network the first count would take many minutes. This one leans on the sampler, but on its count and not on its speed: it refuses once its draws are 48 answers behind the floor, which a side with 55% is after about 110.

That was not enough. One of the first 30 simulated splits of 110 prefixes forked *after* the heal, at 63:37 with the outgrown floor. A few nodes of the larger side had finalised. The smaller side was still refused, so it voted for its own block and never changed its mind. With the liars it had 43% of the votes, which gives 11 of 20 in one poll of five, and that wore the larger side down. So a block whose backing is near enough (four fifths of the required prefixes, or 225 draws) yields only to 15 votes, to a lasting tie, or after a minute of polls. Both sides of a split can't get that far.

`examples/snowball` and `voter.py` count backing too. They change a preference only on 15 votes, so they need no hold. The manual has the rule.

## Test

`TestNoSplitForksTheChain` runs the real sampler through a split in the lab's simulator, and has validators poll the rounds that it dealt. Liars have a tenth of the prefixes. They agree with whoever asks, and after the heal they back the smaller side. It fails on a fork, if half of a network finalises a block of its own, or if a validator has no new block a minute after the heal. Without backing its first split fails. CI runs four splits.

| Splits of 30 s | Forks |
|---|---|
| 30 of 110 prefixes, from 50:50 to 75:25, at 5 and 20 draws a second, a third with the outgrown floor (`-splits 30`) | None |
| 4 of 1,000 prefixes, from 54:46 to 75:25, at 20 draws (`-nodes 900`) | None |
| 90 of 110 prefixes, from 60:40 to 72:28, two thirds with the outgrown floor, other seeds | None |
| The same 90 without the hold | 3 |

In the tester's case nobody finalised a block made in any of three splits.

Unit tests: `TestAStreakFromOneSideOfANetworkIsNotFinal`, `TestABlockThatMayBeFinalElsewhereYieldsOnlyToAQuorumOrWithTime`, those of `backing`, and `TestOneSideOfASplitDecidesNothing` in the Snowball example. `voter.py` has no test of a split.

## Cost

Nothing in a small network with enough voters: the median finality of 50 voters was 5.3 s. In a large one, or where fewer than nine tenths of the floor vote, a block takes about 20 s, so with 24 pending the chain makes little more than a block a second. With 900 nodes at 5 draws a second, three splits of three had no fork, but no new block within a minute of the heal either.

The rule is as good as the floor. If half of the network meets that, nothing stops either side. The hold is not saved, so a restart of the larger side just after a heal loses it.

## What failed, or was not built

These were reasoned about, not built.

- **Final only after serving 20 s longer.** A shallow cut takes 40 s or more to notice. And a split that heals unnoticed leaves the streak standing, however long the node then waits.
- **A longer streak.** With 15% of the votes missing, 64 good polls in a row come once in a hundred tries.
- **Holding every block that has had a streak.** In an even split both sides would hold, and two-faced liars could keep them so.
