# Where standby shares prefixes, small rounds between large ones favoured attackers

Fixed. Found by a tester of the record in the fix for [fill-repeats-nodes](fill-repeats-nodes.md), which brought it in. No release had that fix.

## How it showed

Each honest prefix of 30 had a node on standby beside an active one. Single samples between rounds of 20 were 18.3% hostile, where 12.5% is due.

## Cause

Attackers then hold more seats than an honest prefix, and a round takes each prefix once. So theirs were the rested seats that a large round left over. The fix had kept prefixes on standby apart for that reason, but these count as active.

## Fix

Picking by rested seats is only for a client that keeps to one size, in whose rounds what is left over gains nobody more than its seats' share. Those rounds are shuffled. When the size changes, the client's turns are drawn afresh. It then goes by the line, in which a holder plays no part, until it has taken 4,200 samples in one size. The modelled single samples are 11.7 to 13.1% hostile, give or take 0.4.

## Cost

[Such a client meets nodes again a little too soon](mixed-sizes-repeat-nodes.md).

## Tests

`TestLargeRoundsLeaveNoBiasWhereStandbySharesPrefixes`, `TestNoUseOfRoundsMeetsTheSeatsThatAreLeftOver` and `TestFirstRoundOfAnotherSizeGoesByTheSeatsAlone`.
