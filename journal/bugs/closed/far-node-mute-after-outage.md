# A far node stays mute after an outage

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

A node 320 ms from its peers lost its link twice for 2 s. It gave 4% of its votes from then on.

## Cause

After a cut the rate rose only if a draw took under 300 ms, or callers did not repeat. At that distance neither ever happens.

## Fix

Readings are judged against the node's own usual, and every clear one raises the rate. See [late-answers](late-answers.md).

## Tests

`TestALinkHasAllItsVotesBackWithinTenSecondsOfAnOutage`, whose far cases gave 5 and 67% without the fix.

## Cost

See [late-answers](late-answers.md).
