# Ever new callers skipped the ration

Fixed. Found by a tester of the clients.

## How it showed

Under a ration of 120 polls in 30 s, three loops of `curl` got 471, and a steady voter none. So did one process that took a new name for each four polls. Each side now gets 60.

## Cause

Whoever was new had a share of its own, and could begin four polls ahead of it. Its debt stayed when it left, and took a share until it was paid. Three guards had each closed one way of being new: a client's first poll, a user's first, and nameless schedules.

## Fix

One rule replaces the first two. A caller has its own share once it has been asking for as long as that share takes to earn what it may be ahead. Until then all such callers have one together. The more shares there are, the longer that takes, so debts can't pile up.

## Tests

`TestEverNewCallersNeitherPassTheRationNorStarveASteadyOne` draws 90 mixes of up to eight loops, with new processes, clients or users every 50 ms to 13 s.

## Cost

A voter that restarts beside such loops shares with them for a second, or more among many shares: beside ten steady callers and one such loop, a tester's got no poll for 9 s. So does one that polls less often than every 8 s. The loops together can still have one share more than is theirs: a single one with a new name every 1.6 s got two thirds of the polls.

## What failed

The test first allowed a tenth over the ration. Loops whose names last for some seconds, and change together, got up to 1.8 times it: they ask in bursts, and between those the four polls a second that are always owed come on top. The test now allows just those.
