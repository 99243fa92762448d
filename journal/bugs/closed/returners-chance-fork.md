# Chance made a returning validator take the rest for liars

Fixed. Found by a tester of the connectors, in the fix of [returners-fork](returners-fork.md).

## How it showed

On real processes, with default settings and no liar:

1. Run 132 validators. Cut 110 of them off, and kill those 4 s later.
2. Lower the floor of the other 22, and let them finalise new blocks.
3. Start the 110 with their old disks, while one or two of the 22 are down.

The rest then has 15 to 16% of the votes. In three runs of three, one or two validators finalised other blocks at final heights, 30 to 52 s after the return. With all 22 up, three runs had no fork, and the chain stood still for the 100 s of each.

## Cause

The joiner took 80 polls for 1,600 independent votes, whose share has a standard deviation of 0.89%. But a seat gives about four samples, and only 20 rounds in a row are independent. Among 130 real daemons it was 1.46%, so the margin was 1.8 deviations where three were meant. Each validator of the crowd tried it at every poll.

## Fix

A joiner counts prefixes, not votes (`snowman/tally.go`). It keeps one vote for each, so repeats add no noise, and liars can't be more than they hold. A floor that draws no warning is 70% of the network, so liars in a tenth of it hold at most a seventh of the required prefixes. Under a lower floor the bound is a ninth of those heard. That one bound replaces the shares of 12, 15 and 18%:

- A block that more prefixes call final is final. The joiner takes it, and no majority replaces it.
- One vote that calls a rival final holds a block back until the tally is complete: 20 s have passed, and the last 10 s have added at most one prefix in fifty. If such prefixes are within the bound, the joiner goes on.

A test of this showed another way to the fork. A joiner that had taken the rest's block counted as joined 20 s later, and the crowd's majority then took the block away. So it does not join while more prefixes than liars hold have finalised more than it has.

## Test

`TestAJoinerTakesARivalOnlyFromMorePrefixesThanLiarsHold` deals each draw four times, in networks of 132 and 2,000. `TestACrowdThatComesBackGivesUpBlocksThatTheRestNeverSaw` has the tester's case, and wants a new block within a minute. `TestNoJoinerTakesARestOfOverFifteenPercentForLiars` is the tester's.

## Cost

Liars in over a seventh of the required prefixes, which is 11.4% of a network with the right floor, can turn joiners from a pending block. They needed 18% of the votes before. That forks the chain if the block is final at some validators, but at no more than the bound.

A tally holds 1,024 prefixes, so in a larger network it is a sample. A liar can make a joiner wait until it is complete, which takes one to three minutes among a thousand prefixes or more, by calculation. [Some waits have no end](joiners-wait.md), and [a rest within the bound](joiners-few-founders.md) is still taken for liars.

## What failed, or was not built

A margin of three standard deviations was the fix that failed. A wider one was not built: it would lengthen the halt that the tester saw, and leave [liars-end-dispute](liars-end-dispute.md).
