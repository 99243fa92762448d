# Chance still makes a returning validator take the rest for liars

Open. Found by a tester of the connectors, in the fix of [returners-fork](returners-fork.md).

## How it showed

On real processes, with default settings and no liar:

1. Run 132 validators. Cut 110 of them off, and kill those 4 s later.
2. Lower the floor of the other 22, and let them finalise new blocks.
3. Start the 110 with their old disks, while one or two of the 22 are down.

The rest then has 15 to 16% of the votes. In three runs of three, one or two validators finalised other blocks at final heights, 30 to 52 s after the return. With all 22 up, three runs had no fork, and the chain stood still for the 100 s of each.

## Cause

`asFewAsLiars` takes 80 polls for 1,600 independent votes, whose share has a standard deviation of 0.89%. But a seat gives about four samples, and only 20 rounds in a row are independent. Among 130 real daemons it was 1.46%, so the margin is 1.8 deviations where three were meant. Each validator of the crowd tries it at every poll.

## Test

`TestJoinersTakeARestOfOverFifteenPercentForLiars` shows it.
