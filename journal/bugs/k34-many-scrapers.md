# Many addresses can have a slow scraper hung up on

Open. It is what remains of [metrics-few-addresses](metrics-few-addresses.md).

## How it showed

While over 16 addresses keep the metrics port full, a scraper that is silent for 10 ms can be hung up on, and a probe waits about 2 s.

## Cause

The port has 32 places, and can't tell a scraper from a stranger before it has spoken.

## Fix

Not tried. More patience lengthens the queue in proportion.

## Tests

`TestManyAddressesHaveASlowScraperHungUpOn`, expected to fail.

## Cost

None yet.
