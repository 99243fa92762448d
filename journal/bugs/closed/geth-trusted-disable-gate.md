# Trusted callers switch `geth.Gate` off, and browsers push full nodes out

Fixed. Found by a tester of the connectors, and by one who tried other projects' bugs.

## How it showed

Beside four trusted callers, Sybils of one /24 kept 30 places, and none of 10 honest callers got one. With 60 browsers, 3 of 24 full nodes were left where 34 fit.

## Cause

The gate counted otherwise than the server. It left trusted callers out, who then took the places that must stay free for a newcomer to show itself in. And it counted browsers, for whom the server has another limit.

## Fix

At each change the gate works out its places from the server's present peers, as `postHandshakeChecks` counts them: trusted callers, and dialled peers beyond `MaxDialedConns`, leave fewer. It then lets all callers in anew, in their order.

A caller that has been dismissed but has not gone yet is not counted. It can put its going off by not reading, and each one would then have the next dismissed, the honest included.

## Tests

`TestHonestCallersGetInBesideTrustedAndAddedPeers` and `TestBrowsersTakeNoPlaceOfACaller`.

## Cost

Each trusted caller takes a place from the others. Where they leave the server room for one, no other caller stays. A change costs one call to the gate for each caller, where it cost one in all.
