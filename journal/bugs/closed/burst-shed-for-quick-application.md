# A burst of polls is shed although the application is quick

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

A caller started 200 polls at once. A peer whose application answered at once gave 62% of its votes.

## Cause

The loop reads 31 ms of packets before the application can take any. From the 64th waiting query on, only the quota of 6 a second applied.

## Fix

The length of the queue sheds nothing below 1,024. A query beyond its quotas waits in a second lane. See [one-address-stops-repeats](one-address-stops-repeats.md) and [application-pause-costs-votes](application-pause-costs-votes.md).

## Tests

`TestABurstThatTheApplicationClearsInTimeIsNotShed`, with bursts of 200 to 900. It got 9 to 43% without the fix.

## Cost

None that was measured.
