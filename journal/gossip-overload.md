# Gossip across an overloaded link: three more attempts

**Nothing was changed, and [the bug](bugs/open/gossip-overloaded-link-later.md) stays open.** The rules are in 56750280, b4d174be and cafc7069, each behind a switch.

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

## A third design: no fetching of our own

If the package asked for blocks just as plain gossipsub does, it might be exactly as good, and 180 lines shorter. b4d174be has that. The figures are means of the new seeds 201 to 205, but the last column has four. A cell has the deliveries, and their median delay.

| Load | Plain | This package | No turns in fetching | And answers for 5 s | And 16 announcements a beat | No turns, whole answers, and plain gossipsub's beat |
|---|---|---|---|---|---|---|
| 100 at once from each of 9, of 7,200 | 6,730; 0.9 s | **All; 0.3 s** | 5,947 | 6,161 | 3,126 | All; 1.1 s |
| 200 at once from a home, of 1,800 | 1,454; 1.1 s | **All; 0.5 s** | All; 0.5 s | All; 0.5 s | 486 | 1,787; 1.4 s |
| 200 at once to a home | 66 | **All; 0.3 s** | All | All | 16 | 99 |
| 10 of 100 KB to a home on 2 Mbit/s | All; 6.7 s | **All; 0.6 s** | All; 8.6 s | 9.8; 6.6 s | All; 8.9 s | 5.5; 6.1 s |
| 50 of 16 KB to a home on 1 Mbit/s | 49; 17 s | **All; 0.3 s** | 48; 18 s | 45; 9 s | 49; 17 s | 35; 18 s |
| 200 to a home that stalls for 2 s | 159; 12 s | **All; 1.7 s** | 170; 15 s | 147; 6 s | 169; 12 s | 137; 10 s |
| The same for 12 s | 111; 14 s | **All; 13 s** | 115; 16 s | 60; 10 s | 116; 16 s | 84; 12 s |
| From a slow author, of 240 | All; 37 s | All; 61 s | All; 61 s | All; **22 s** | All; 68 s | All; 42 s |
| Quicker and unnamed, of 200 | 166; **40 s** | 182; 71 s | All; 72 s | 189; 45 s | 173; 63 s | 158; 47 s |
| To a slow host, of 90 | 76; 68 s | 82; 77 s | 85; 63 s | 84; 78 s | 80; 117 s | 84; 91 s |

The column of 16 announcements answers for 30 s. Only plain gossipsub delivered a block twice: 43 to 269 times a run, in the last three loads.

**It loses.** Without turns the overloaded links are no better, so our fetching was never the cause. And each form is then worse than plain gossipsub in two or more of the seven loads that the package now wins. Our guess was that a lower `MaxIHaveLength` would stand in for turns. It drops what is beyond it for good, since each message is announced once. The package can't be plain gossipsub by options alone: its mesh is one-way, so a home gets nothing unasked.

## A fourth: a block crosses a full link once

cafc7069 builds what the second attempt only named. While writes to half of the neighbours are stuck, the host writes one message at a time, waits 750 ms for the others to say that they have it, and drops those copies. A host whose fetches are late leaves its callers' meshes. Means of seeds 201 to 206, with deliveries within 20 s, at all, and the median:

| | From a slow author, of 240 | Quicker and unnamed, of 200 | To a slow host, of 90 |
|---|---|---|---|
| Plain gossipsub | 87, 240; 37 s | 34, 166; 40 s | 23, 76; 68 s |
| This package | 19, 240; 61 s | 22, 182; 71 s | 12, 82; 77 s |
| All but the wait, on two seeds | 200, 240; 6 s | 24, 200; 65 s | 6, 84; 100 s |
| One write at a time, and the wait | **221, 240; 2.2 s** | 26, 200; 49 s | 8, 85; 84 s |
| Those, and leaving meshes | 220, 240; 2.2 s | 27, 200; 53 s | 12, 82; 53 s |

One copy takes 2.0 s on that link, so the slow author is at its limit. One write at a time and the wait left the other seven loads as good as before. **But the aim is still missed in two loads of three,** where the host's downlink is full. Its callers push before it can know. In the run that we traced it left the first mesh after some seconds and the last after half a minute, while their queues filled. Leaving by itself lost up to a third of the blocks in single runs.

It was not taken. The trial has 95 lines with no bounds, knows only the tests' message IDs, since gossipsub tells a tracer none for a host's own messages, and lets a neighbour that reads slowly hold every write up for 7.5 s. It helps an author whose link is a tenth of what the manual asks for, and only from its second block in 30 s.

**What stands in the way** is that pushing has no credit: a receiver can't refuse a copy that is not yet sent. Only announcing would end that, and triples each hop's time for everyone. And "within a second" can't be shown there by any design: plain gossipsub's own medians ran from 21 to 63, 22 to 56 and 22 to 99 s.
