# Gossip loses blocks that a full queue refuses

Fixed. A cost of [fetching in turns](../../gossip-fetches.md), which 0.8.2 did not have. A tester of the clients found the case of a host that does not subscribe.

## How it showed

A host with under four neighbours lost part of a burst or a stall, and an overloaded author lost its own blocks. So did a host with all eight that published without subscribing: 55 to 79 of 160 blocks from a cut of 8 s reached nobody. `Publish` gave no error.

## Cause

Gossipsub drops what a peer's queue of 32 refuses. The two neighbours outside the mesh were to fetch that. But under four neighbours there are none such, nothing is announced in a topic without a mesh, and a dropped answer or announcement had no second chance.

## Fix

The tracer is told of each RPC that is dropped. It gives the peer's stream those that nobody else would make up for, to write between the queue's:

| Dropped | Is kept |
|---|---|
| An announcement, or the answer to a request | For 30 s. Announcements go first |
| A relayed message | For 30 s, and only under four neighbours |
| The host's own message | For 30 s, and then until three neighbours have it, for at most 10 minutes |

Deliveries with the default queues, on real QUIC in virtual time:

| Load | Before | Now |
|---|---|---|
| 200 at once, from home to home through one neighbour | 54 of 400 | All |
| 200 at once, along a row with a thin link | 51 of 600 | All |
| 200 at once, to three neighbours | 243 of 1,800 | All |
| 200 at once, without subscribing | 297 of 1,800 | All |
| 160 in a stall of 8 s, without subscribing | 513 of 1,440 | All |
| 400 to a home with one neighbour, through a stall | 320 of 400 | All |
| An author on 200 kbit/s with minutes to send | 765 of 900 | All |

Overloaded links are no worse for it. These are the mean deliveries within 20 s, within 60 s and at all, over six seeds of `-run OverManySeeds`:

| Load | Before | Now |
|---|---|---|
| To a slow host | 6, 28, 80 | 11, 44, 84 |
| To one of 0.8.1 | 32, 59, 79 | 33, 68, 80 |
| From a slow author | 11, 104, 240 | 15, 107, 240 |
| The same, unnamed | 23, 83, 200 | 19, 77, 200 |
| Along ever slower hosts | 227, 342, 508 | 252, 391, 655 |

## Other options

| Option | |
|---|---|
| A queue of 4,096, as in 0.8.2 | It holds every relayed message too. That needed a backlog beneath it that mirrored the queue and skipped frames, which bred three bugs. This one only adds what gossipsub has given up |
| Three copies of an own message from the start | Built, and it passed the same loads. But the quickest readers took the three, and speed is free to attackers. So for 30 s all the mesh gets it |
| Keep the fanout, so that gossipsub announces it | A former neighbour that still calls would keep its place there. No score can put it out and still leave it the announcements |

## Tests

`TestWithTheDefaultQueuesNoBlockIsLostThatNobodyElseHas` and `TestABacklogIsBoundedAndForgets`.

## Cost, and what is left

A slow peer can hold up to 32 MiB of messages, which all peers share. An overloaded author's third copy can be minutes late, and a peer with plain gossipsub may then deliver it again. A backlog ends with its session, as gossipsub's queue does. The receiver's queue for validation was [another bug](gossip-fetched-burst-dropped.md).
