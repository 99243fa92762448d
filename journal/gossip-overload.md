# Gossip across an overloaded link: a second attempt

**Nothing was changed, and [the bug](bugs/gossip-overloaded-link-later.md) stays open.** The rules are in 56750280, each behind a switch.

## Problem

Across a link that is overloaded for minutes, [this package](gossip-fetches.md#a-second-reading) delivers as much as plain gossipsub, but later. The first attempt blamed requests that are answered for 30 s. With 5 s a stalled home loses half of its blocks.

## Results

These are the loads of `overload_test.go`, on 100 kbit/s. A cell has the mean deliveries within 20 s, within 60 s and at all, and then the median delay. Each is of seeds 1 to 5, but the rows with a star are of 4 and the last of 8.

| Rule | From a slow author, of 240 | Quicker and unnamed, of 200 | To a slow host, of 90 |
|---|---|---|---|
| Plain gossipsub | 72, 131, 240; 56 s | 39, 107, 181; 43 s | 22, 35, 80; 73 s |
| This package | 21, 136, 240; 54 s | 27, 83, 190; 66 s | 7, 32, 84; 85 s |
| Requests are answered for 5 s | 131, 186, 240; 19 s | 32, 102, 184; 52 s | 18, 34, 84; 91 s |
| A waiting copy is dropped once the peer has said that it has the block | 16, 111, 240; 61 s | 19, 74, 200; 83 s | 8, 34, 86; 78 s |
| An announcement that has waited 7.5 s is not sent | 21, 163, 240; 37 s | 18, 72, 200; 80 s | 13, 39, 86; 66 s |
| Both | 32, 190, 240; 35 s | 18, 70, 200; 81 s | 10, 29, 85; 88 s |
| One that has waited 3 s * | 66, 164, 240; 27 s | 20, 64, 200; 85 s | 10, 25, 82; 106 s |
| That, and a write may take 15 s, not 30 * | 170, 216, **216**; 16 s | 48, 112, **114**; 23 s | 28, 58, 86; 34 s |
| A write may take 10 s * | 162, 172, **172**; 13 s | 53, 100, **100**; 18 s | 31, 56, 80; 31 s |
| A host whose writes are blocked answers no request, and a slow one that is sent blocks makes none | 13, 64, 240; 103 s | 26, 101, 191; 56 s | 11, 33, 82; 75 s |

## What they show

- **Late answers are not the cause by themselves.** With no answers at all, the slow author's median is 103 s, the worst of any row. Taking a request back gains nothing either: a stream that skips one block starts on the next, so eight still share the link.
- **What makes blocks early is that others are thrown away,** or that some stream has no backlog. A write that times out resets its stream and empties its queue. A shorter timeout beats plain gossipsub's delays by far, and loses up to half of the blocks. Plain gossipsub sits between: it is earlier in the second load, and loses twice as many there.
- **Even 5 s, which is plain gossipsub's own rule, is later than plain gossipsub in two loads of three.** So a request that states that its sender is a home, to be answered for 30 s while others get 5, could at best come near. It was not built.
- Plain gossipsub's own medians run from 22 to 56 s between seeds of one load. It is not within a second of itself.

To be both earlier and complete, a block must cross the link once, not six or eight times. A slow author would have to give each stream a different block, which needs the queue beneath gossipsub's that was deleted for its bugs. And a slow receiver would have to prune those who send to it. A lost block is worse than a late one, so the rules stay.
