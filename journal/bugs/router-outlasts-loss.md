# A full router can keep a node refusing for over a minute after a loss

Open. It is what is left of [the work on full routers](../gate-by-draws.md#full-routers).

## How it shows

A modelled node loses 23% of 12,000 prefixes for 35 to 135 s, and its draws fill its router. Behind 4,096 entries of 120 s, 11 of 100 refused over 60 s after the loss had ended, and up to 81. Behind 6,000 of 180 s it was 37, and up to 140 s. Behind 2,048 of 30 s none of 25 did.

## Cause

A table stays full for its timeout. The node can start from the flows of its soundings, but its next try under the floor, 30 s after it stopped, gives those up.

## What was tried

67e5d656 keeps twice as many of those seeds, for 170 s and through that try. That left 9 and 27 late, and the slowest at 140 s. It was not kept, since it lets twice as many draws be foreseen.

Without the try, a few seconds of dropped flows would again stop a node for the whole loss. A node can't see how large its router's table is before it has filled it, and each fair draw needs a flow. [The router's rule](../../docs/volunteer.md#a-small-router) avoids the case.

## Test

`TestFullRouterCanOutlastALossByOverAMinute` is expected to fail. `TestSecondsOfDroppedNewFlowsCostUnderAMinute` holds the other side.
