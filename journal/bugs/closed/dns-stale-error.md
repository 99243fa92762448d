# After a look-up has timed out, the next one asks nobody

Fixed in 6d6aebe. Found by a tester of timing.

## How it showed

While the name server was silent, 31 s passed between questions, where the manual says 15. The node served 39 s after it came back.

## Cause

A look-up that had been given up stayed open, and its error passed for the result of the next.

## Fix

There is no open question between tries: each runs to its end ([dns-slow-lookup](dns-slow-lookup.md)). Its own time counts toward the wait for the next. The longest gap is now 10 s, and the node serves after 18.

## Test

`TestANameServerThatComesBackIsAskedWithinTheRetry`, for outages of 1 s to 3 minutes.

## Cost

None.
