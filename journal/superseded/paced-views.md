# Drawing a new view at a pace

This replaces "When to draw the view" in [early-view.md](early-view.md).

## Problem

A host's limit was its peaks. A new view asked 315 peers in one step, which is 16 s of a node's usual work, and after a launch or a heal every node does so within seconds of the others.

## Options

A client takes 80 samples a second, and must not meet a holder again for 20 rounds. So a view that is dealt from *m* slots, and grows by *r* a second, needs *m* + *rt* >= 80*t* for the first 5 s.

| Pace | Slots needed | Dealt from after | Verdict |
|---|---|---|---|
| All at once (db8106c) | 315 | 1.25 to 3.75 s | The peak |
| The usual 20 a second | 315 | 18 s | By arithmetic. No peak, but a join takes over 25 s and the largest cold start over 60 |
| 40 a second | 200 | 7.5 s | By arithmetic. A join takes about 17 s |
| **60 a second** | 120 | 4.5 s | Built, d6d44b8 |

Each slot is seated 2.5 s after it is asked, as in steady running. So the wait that was fitted to the share of missing answers went.

**A wrong guess:** that the view should be dealt once it has 120 holders. With a memory of which a seventh answers, a view never holds many more, and two tests of a deep loss did not serve within a minute. The rule is now only the time.

## The view no longer follows the memory

A prefix that entered the memory was offered the seats that it would have won. That was a road to a seat which the meter never saw, it had been broken once for 27%, and it needed three guards.
With a floor of four fifths a view drawn at the proof is at most 12.5% hostile, so it went (07ed781). The first 10 s of a cold start at 50,000 nodes are 10.7% hostile.

## Where a start's time went

With the new floor, the thinner crawl and the paced view together, starts came near the promised minute, and passed it with a fifth of the nodes behind forwarded ports. We tried four changes, each a few lines that were not kept unless marked.
Seed 31, one run each; the median and the slowest start, and the packets that a node received until it served.

| Change | `nat`, 2,000 nodes | `liars`, 1,000 nodes | Packets there |
|---|---|---|---|
| None (36257e6) | 31.8, 50.2 s | 25.5, 44.7 s | 10,055 |
| A: no slower pace of draws for a young node | 25.3, 43.7 | 25.2, 42.5 | 10,691 |
| B: survey as soon as the memory has grown enough | 30.4, 48.2 | 24.1, 42.5 | 9,587 |
| **A and B** (kept, f9fdda5) | 24.6, 41.7 | 23.5, 42.8 | 10,156 |
| And a crawl that quickens with the node's age | 24.6, 40.9 | 23.4, 41.3 | 11,288 |
| And two pulls a second at least | 23.9, 41.2 | 21.7, 41.5 | 12,993 |
| And asking new prefixes to announce themselves | 23.9, 40.9 | 22.2, 40.5 | 13,087 |

We had expected the crawl's pace to matter most. It was the vote on a forwarded node's address, which needs 48 holders and got six a second. At 6,500 nodes A and B take the slowest start from 55 s to 45.

For a later join among 11,000 prefixes (about 85 joins each), the median was 14.4 s. Earning six pulls for a good list, not two, gave 13.1 s for two thirds more pulls. A shorter wait for news, and twice the pings in an audit, gave nothing. We kept none of the three.
