# A very far peer of 0.6.0 or earlier is never verified

Fixed. Found by a reading of the deleted tests (K71, K114).

## How it showed

Over a round trip of more than 1.75 s, no challenge succeeded at a peer of 0.5.0, or at one of 0.6.0 with a service key of over 48 bytes. The upgrade step told such a node to go last, and did not say that nobody would sample it meanwhile.

## Cause

Such a peer returns no token, so its Answer [counts only after a Ping](nonce-leak.md). Two such round trips outlast a challenge. [Marks for far peers](far-peer-without-token.md) had sent the Ping along, and were deleted when 0.7.0 gave every Answer its token.

## Fix

The marks are back, and the upgrade step is corrected. The rule that one late Answer adds a Ping to *all* challenges for 20 s is not back, since any one peer could double a node's packets with it.

## Cost

8 kB at a node that meets such a peer. As in 0.6.0, the draw that sets a mark is missed.

## Tests

The deleted ones, with their limits: the last case of `TestAPeerWithoutTokensIsVerifiedOverASlowLink`, `TestASlowLinkKeepsVerifyingPeersWhoseCookieComesFirst`, `TestAVeryFarPeerWithoutTokensIsVerifiedThoughItIsSeldomDrawn` and `TestOnlyTheFarPeerGoesOnGettingAPingWithItsChallenge`. It was not run on daemons.
