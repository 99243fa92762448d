# A voter behind a very deep queue collapses

Open. Found by a tester of the polls. b4fec10 collapses too.

## How it shows

A voter has 500 kbit/s, a queue of 4 to 20 s, replies of 1,000 bytes and 200 queries a second. About 56 votes a second fit. For 100 s it gave 0 to 3, and it refused samples 40 to 80% of the time. With a queue of 500 ms it gave 34 to 43, and refused none. At 1.3 to 2.3 times what the link carries it recovers in 20 to 60 s. Before [trials](false-proof-of-overflow.md) that took about 20 s, so this part is a regression: at 2.3 times, with a queue of 5 or 10 s, one voter of eight even fell back to no votes.

## Cause

A ping is given up after 3.5 s. Once the queue is longer, no pair of a trial is answered, and that looks like an outage. Three voters of six never shed a query. A repeated trial also lets all queries in, which may add seconds to the queue. That was not traced.

No fix was tried. Waiting longer for a trial's pings may help.

## Test

`TestALinkWithADeepQueueCollapses`, as an expected failure.
