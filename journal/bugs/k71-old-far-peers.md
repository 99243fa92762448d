# A very far peer of 0.6.0 or earlier is never verified

Open. Found by a reading of the deleted tests (K71, K114).

## How it shows

Over a round trip of more than 1.75 s, no challenge succeeds at a peer of 0.5.0, or at one of 0.6.0 with a service key of over 48 bytes.

## Cause

Such a peer returns no token, so its Answer [counts only after a Ping](nonce-leak.md). Two such round trips outlast a challenge.

## What was tried

[Marks for far peers](far-peer-without-token.md) sent the Ping along, and worked. They were deleted with their tests when 0.7.0 gave every Answer its token. They have not been put back, since they serve only releases that [must be upgraded anyway](../../SECURITY.md#which-versions-get-fixes).

## Test

`TestAPeerWithoutTokensIsNotVerifiedOverAVerySlowLink` is one of the deleted cases.
