# A second crowd that leaves hides live prefixes from a serving node

Open, and minor. The wrong advice and the wrong interval are fixed: [the census says what it may not see](../../hidden-prefixes.md). What is left is that the node does not sample the hidden hosts, most of which it finds within 3 minutes. Found by a tester who kept a record of faults.

## How it showed

Two crowds left the prefixes of a network of 10,000, about a minute apart. The second one's prefixes stayed hidden for many minutes.

## Cause

At the end of [a renewal](../closed/crowd-loss-called-split.md) a node takes the share of silent full prefixes for usual, so that one loss is not found twice. That share then included the second crowd.

## Fix

If that share is still over 2%, a serving node renews again, 2 minutes after the last time. At first that held up the renewal for a new crowd, which [now goes first](left-crowd-keeps-the-caps.md#what-failed).

Since [the signs became one rule](../../crowds-that-leave.md), nothing is taken for usual. The second crowd still waits for the next renewal, up to 2 minutes after the first.

## Test

`TestASecondCrowdThatLeavesHidesNobodyForLongFromANodeThatServes`, which also shows what is left.

## Cost

A node that served through a true loss of crowded prefixes read a list for each 64 prefixes every 2 minutes. It now [only pings a few hosts](../../cheap-heals.md).

## What is left

The wait bounds what attackers can make a node read, since they can feign hidden hosts in their own prefixes. Two renewals in 4 minutes would cost the same and cover a second wave, but not a third. That was not built.

A small share begins no renewal. The tester's script passes, but daemons counted as few as 8,746 ± 196 after a minute, and 9,704 ± 111 after three.
