# One lost draw stops a node of the smallest network

Fixed. A tester of serving found it by reading.

## How it showed

A modelled node among eight peers stopped 16 times in 3 hours, for 9 s each, when a tenth of its exchanges were lost. At a fifth it refused a third of the time.

## Cause

One unanswered draw made it forget a host, though that had answered ten others meanwhile. With no prefix to spare, the memory was then too small.

## Fix

Among few prefixes, silence does not count against a host that has answered a challenge since.

## Tests

`TestOneLostDrawDoesNotStopANetworkOfNine`. The model has no stop in 3 hours with up to three tenths lost.

## Cost

None. A host that has gone answers no later challenge.
