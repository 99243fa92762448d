# A leaked nonce lets a forged Ping close the challenge of a seed

Open. Found by a tester of the core. It needs a seed of b4fec10, whose Answers leak nonces as in [nonce-leak](nonce-leak.md).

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

`learn.CalledSelf` takes a Ping from a seed for the node's own if `Exchange.Abandon` finds an open request with its nonce. That matches requests of every kind, and ends them as unanswered. The challenge of an earlier release stays open for a second round trip, so the forger has time.
