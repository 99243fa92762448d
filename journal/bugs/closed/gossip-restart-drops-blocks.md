# A daemon's restart loses the blocks of a gossip host

Fixed. Found by a tester of the connectors.

## How it showed

Three hosts 300 ms away published twice a second without subscribing, and their daemons restarted seven times. 2 to 11 of 756 blocks reached nobody, and `Publish` gave no error.

## Cause

A restart gives the slots a new order. `Follow` hung up on all old neighbours at the first report, and the new ones took four round trips to join.

## Fix

When a change leaves fewer than four neighbours that have had time to connect, `Follow` lets former ones make up that number for 10 s. So go-ethereum and the recipe for TCP gain too. A peer whose prefix, ID or key a new one has still goes first. Stacks know a peer by its key, and an attacker could else have two connections by changing hosts within its prefix.

| Option | |
|---|---|
| Keep an old link until the new one is in use | `Follow` is not told that, and a new neighbour could keep an old one by never answering |
| Keep every former neighbour for a time | A server that is sized for its neighbours would need twice the places, and every attacker's term would be longer |
| **Keep up to four, and only when they are needed** | All four are attackers one time in 10,000. In ordinary changes among eight, none is kept |

## Tests

`TestNoBlockIsLostWhenAllNeighboursChange`, with round trips up to 1.2 s and one to eight neighbours, and `TestFollowKeepsFourPeersThroughAnyChangeAndFewMoreForLong`.

## Cost

For 10 s an application can have four connections more than `Count`. With a count under five that is so at every change.
