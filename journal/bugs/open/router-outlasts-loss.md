# A full router can keep a node refusing for over a minute after a loss

Open. It is what is left of [the work on full routers](../../gate-by-draws.md#full-routers).

## How it shows

A modelled node loses 23% of 12,000 prefixes for 35 to 135 s, and its draws fill its router. Behind 4,096 entries of 120 s, 11 of 100 refused over 60 s after the loss had ended, and up to 81. Behind 6,000 of 180 s it was 37, and up to 140 s. Behind 2,048 of 30 s none of 25 did.

## Cause

A table stays full for its timeout. The node can start from the flows of its soundings, but its next try under the floor, 30 s after it stopped, gives those up.

## What was tried

67e5d656 keeps twice as many of those seeds, for 170 s and through that try. That left 9 and 27 late, and the slowest at 140 s. It was not kept, since it lets twice as many draws be foreseen.

Without the try, a few seconds of dropped flows would again stop a node for the whole loss. A node can't see how large its router's table is before it has filled it, and each fair draw needs a flow. [The router's rule](../../../docs/volunteer.md#a-small-router) avoids the case.

## A false alarm

Seconds of dropped flows can pass for a full router. With 22% lost, 2 of 84 modelled nodes served again while they were still held to their floor, and stopped once more a minute or so later, for about 40 s. `TestSecondsOfDroppedNewFlowsCostUnderAMinute` allows three such nodes of 24.

So can a link that is down for 4 s in every 20. One such node of about 170 was held, and served 71% of its rounds, where most serve 92%.

## Near the floor

With 17% lost, and attackers silent for 45 s in every 3 minutes, 220 nodes behind 4,096 entries served 74.5 ± 0.4% of their requests. Release 0.6.0, which never drew by need, served 75%. The worse nodes start pressed as their hold ends, fill the table again, and are then held four times as long.

| Tried, on 80 nodes each | Served, ± 0.6 |
|---|---|
| No soundings after a choke while the last 64 tries meet the floor | 73.5% |
| The same for the last 128, or the last minute's | 74.9% |
| No pressed start while the last 256 do | 75.8% |
| No pressed start for 100 s after a choke | 75.4% |

None gains enough to be worth a rule. `TestNodeBehindASmallRouterOrAThinLinkServesNoLessForDrawingByNeed` expects to fail between 72 and 75%.

## Test

`TestFullRouterCanOutlastALossByOverAMinute` is expected to fail. `TestSecondsOfDroppedNewFlowsCostUnderAMinute` holds the other side.
