# Many addresses can have a slow scraper hung up on

Open, and mended in part. It is what remains of [metrics-few-addresses](../closed/metrics-few-addresses.md).

## How it showed

While over 16 addresses keep the metrics port full, a scraper that is silent for 10 ms can be hung up on, and a probe waits about 2 s.

## Cause

The port has 32 places, and can't tell a scraper from a stranger before it has spoken.

## Fix

On Linux the kernel now keeps a connection until its client has spoken (`TCP_DEFER_ACCEPT`), so a slow scraper holds no place that it could lose.

That ends when the kernel's own queue, of 4,096 by default, is full of silent connections: with SYN cookies it should then pass new ones on at once (not run). Nor does it help a scraper that pauses inside its request. Any bounded table can be filled by strangers who look the same, and more patience lengthens the queue in proportion.

## Tests

`TestSlowScraperIsAnsweredBesideStalledConnectionsOfManyAddresses`. `TestManyAddressesHaveASlowScraperHungUpOn` has the rest, and is expected to fail.

## Cost

None yet.
