# A node on a slow link is sampled by nobody if it has two quick neighbours

Fixed in d54bf0f. Found by a tester of fairness.

## How it showed

Three nodes with round trips of about 3 s, each with two quick neighbours in its /16, were in no round of 55 clients for over 2 minutes.

## Cause

After 1.5 s the next host of a prefix is asked too, and the first answer took the seat.

## Fix

The seat is the best-ranked host's that answers before it starts. None starved afterwards.

## Test

`TestSlowHostKeepsItsShareBesideQuickNeighbours`.

## Cost

None.
