# A node on a very slow link keeps refusing among nodes of the fifth release

Fixed; no release had it. Found by a tester of the core, in the fix of [nonce-leak](nonce-leak.md).

## How it showed

Upgraded nodes with a round trip of 2.8 to 3 s, whose peers mostly ran b4fec10, refused 13 to 51% of their calls, for ever. And a peer of b4fec10 that was 2.4 s away got 65% of its share.

## Cause

An Answer without the token needs the cookie from a Ping. On such a link there is no time for two round trips, so for 20 s after a late Answer that had to wait, each challenge takes its Ping along. But b4fec10 replies to a Ping at once and signs later. The cookie then comes first, no Answer waits, and the 20 s ran out. A round trip's worth of draws failed each time. Our test's model of that release replied in order.

## Fix

Any late Answer without the token renews the 20 s. In the tester's runs no node refused, and that peer got 97%.

These Pings also carry the flag that keeps a home from [counting them for its guess](stranger-picks-port.md).

## Test

`TestASlowLinkKeepsVerifyingPeersWhoseCookieComesFirst`.

## Cost

One small Ping for each challenge, now without gaps, while a slow peer of an earlier release is drawn.
