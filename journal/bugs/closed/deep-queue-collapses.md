# A voter behind a very deep queue collapses

Fixed. Found by a tester of the polls. b4fec10 collapses too.

## How it showed

A voter has 500 kbit/s, a queue of 4 to 20 s, replies of 1,000 bytes and 200 queries a second. About 56 votes a second fit. For 100 s it gave 0 to 3, and it refused samples 40 to 80% of the time. With a queue of 500 ms it gave 34 to 43, and refused none.

## Cause

A ping was given up after 3.5 s. Once the queue was longer, no ping of a [trial](false-proof-of-overflow.md) was answered, and that looked like an outage.

With that mended, three things filled the queue again and again. Each repeated trial let all queries in, which added seconds. The rate grew to twice what fits before a reading could show it. And a queue that took over 8 s to drain was taken for distance.

## Fix

- A trial's pings are waited for 30 s.
- The wait of its second pings says how fast the link took the burst away. The next trial lets in only 434 ms of that rate, and growth with no known ceiling stops just under it.
- A delay is taken for distance only from a reading of the last 3 s.

The tester's three voters now give 37 to 43 votes a second once their queues have drained.

## Test

`TestALinkWithADeepQueueCarriesWhatFits` has three queues. Behind 10 or 20 s it got no vote without the fix.

## Cost

The verdict comes through the queue, which fills meanwhile and must then drain. So a load that leaps to four times the link still costs votes and samples once. The tester's voters refused samples for 20, 31 and 42 s, behind 4, 10 and 20 s. In virtual time a queue of a minute cost 70 s, and nearly two minutes at eight times the link.

While its trials go unanswered, a node keeps up to about 1,400 more pings open.

## What did not work

Resuming at the timed rate. If the queue drops part of the burst, the timing is up to thirteen times too high, so it serves only as a bound.
