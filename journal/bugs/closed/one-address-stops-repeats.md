# One address makes a node ignore everybody's repeats

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

One address sent 100 queries twice a second to a node with a quick application. With one reply in five lost once, 81% of its votes came, where all had.

## Cause

A queue of 64 counted as long. A query that was then over its own quota marked the application as behind, and all repeats were shed for a second.

## Fix

Queries wait in two lanes. Those within their quotas are served first, and each lane is behind or not by itself (`poll/lane.go`). So a flooder can put only its own lane behind.

## Tests

`TestOneAddressDoesNotStopTheRepeatsOfOthers`, also with bursts that the application can't clear. It got 81 and 83% without the fix.

## Cost

None that was measured. A repeat of an answered query still goes to the application: a cache of replies was not needed.
