# A leaked nonce closes an upgraded node's challenge of an old seed

Fixed. Found by a tester of the core, in the fix of [seed-self-for-ever](seed-self-for-ever.md). No release had it.

## How it showed

1. Start 20 daemons with a floor of 16 and round trips of 60 ms. The seeds run b4fec10, and the others this release.
2. From one other address, challenge each seed 300 times a second, and read the first hash of each Answer's path.
3. Send that as the nonce of a Ping to an upgraded node, with the seed's address as the source.

| Seeds | That node |
|---|---|
| 3 | Their share of its samples fell from 14% to 3%, and `status` gave each the state `self` |
| 10 | It refused every round |
| 3, with random nonces | Nothing changed |

The protocol promises that nothing invalid closes a request, and the threat model that attackers can't make a node refuse.

## Cause

A ping that came back ended whichever request had its nonce.

## Fix

It ends only a ping, whose nonce never leaks.

## Test

`TestOnlyAPingIsAbandonedForItsNonce`.

## Cost

None.
