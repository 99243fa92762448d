# In the first seconds of a loss, the census and a refusal's count are wrong

Open. No fix is possible for the first seconds, and none was built for the rest. Found by [a second reader of the tests](../../changed-tests/census.md).

## How it shows

Up to 7 s after a loss, a census says 44 ± 0 of 28. Just after a cut, a refusal's `have` was as low as 6 of 12.

## Cause

A request that has no answer yet looks the same whether its peer is slow or gone. A draw takes 3.5 to 6 s to count as missed, so the census leaves out those of the last 6 s. To widen its interval for what it can't have seen yet, it would have to be that wide at all times.

A node must refuse as soon as a few seconds of draws show too few prefixes, and `have` is the count from those draws. A better one needs more of them, and comes as they do. No message quotes it.

## What it can do

The census errs upwards, so it suggests no lower floor, and a comparison may say `split`, which means to wait. Counting the misses that are already known could take about 2 s off.

Two other reports are no faults. On a link that lost 40% of its packets, the truth was outside 2 of 132 intervals, which are of 95%. And attackers who stay silent to a node are not live there, as [the threat model](../../../docs/threat-model.md#the-floor) says.

## Test

`TestACensusIsTrueFromTheMomentOfALoss`, which is expected to fail.
