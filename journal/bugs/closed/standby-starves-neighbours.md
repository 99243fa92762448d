# A voter whose neighbours are on standby is sampled by nobody

Fixed. Found by a tester of fairness.

## How it showed

In two crowded /16s whose other nodes were idle, 2 of 6 voters were in no round of 144 clients for over 2 minutes.

## Cause

A host without a place in the memory is sampled through contests, and those needed its prefix to hold a seat. A prefix whose four remembered hosts were on standby never did.

## Fix

A prefix that is passed over holds a contest without a seat, for one tenure. Its winner is asked first at the prefix's next draw (`view/understudy.go`), and if it answers it takes a place in the memory, as any draw's winner does. No prefix is drawn more often for that. The winner has since been [held back](../../declared-voting.md#a-second-reading) until the drawn host is found on standby.

## Test

`TestHostsOnStandbyKeepNoNeighbourOut`.

## Cost

One more challenge in such a draw, and up to 420 small entries.
