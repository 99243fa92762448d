# An old node marked no great crowd

Fixed. Found by reading the core for more of [the relay's overflow](k39-relay-clock.md).

## How it showed

With the relay's clock past its wrap, none of 1,000 lists marked a great crowd. Across the wrap, 77 marked a small prefix. It wraps after nine days alone, or 71 among eight prefixes. Once the network has grown, it stays negative for decades.

## Cause

The crowds' cells compared readings of that clock, and began at zero.

## Fix

They go by differences. Nothing else reads that clock but the set of mentions, which already did.

## Test

`TestCrowdsAreToldFromSmallPrefixesAtAnyAgeOfTheNode`.

## The other counters

We read the declarations of under 64 bits in the protocol, the driver and the reports, and what multiplies or narrows a time. Those that grow without end are these.

| Counter | Wraps after | Why that is harmless |
|---|---|---|
| A seat's number | 155 days at the most draws | It is compared for equality, or by a signed difference. A client that was silent for half of that has no lent seat left |
| A user's count of samples | 1.7 years at 80 a second | Signed differences, tested across the wrap |
| A user's round | 255 rounds | It is meant to, and skips zero |

`TestNodeServesAsWellAfterAYear`, under the build tag `manual`, runs one core among 200 modelled prefixes for 366 days, in about an hour. At 8e228f5f the node never refused, its daily challenges stayed within 1%, and its heap ended no larger than it began. An earlier run failed on day 93, since the model kept 6 KB of its own packets each day. It now drops them, and the limits are the same.

## Cost

None.
