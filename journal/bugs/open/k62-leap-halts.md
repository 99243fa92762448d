# A leap of load behind a deep queue stops samples

Open, but halved (K62). A [stated rate](../../stated-uplink.md) ends it: `TestALeapOfLoadStopsNoSamplesAtAStatedRate`. It was a stated cost of [an earlier fix](../closed/deep-queue-collapses.md).

## Cause

A timing comes back through the queue that it times. The node went on replying meanwhile, until the queue was full.

## Fix so far

A node that has sent far more than it trusts its link with stops replying while a trial's pings are 700 ms overdue. Only the trials' bursts go on. That ends when the pings return, or when the excess would have drained at the trusted rate, so it can't renew itself. Attackers can bring the load, but not the delay.

Seconds of refusal on 0.5 Mbit/s, which has room for 48 replies a second, before and after:

| Queries a second | Queue of 4 s | 10 s | 20 s |
|---|---|---|---|
| 120 | 9, 0 | 19, 12 | 41, 12 |
| 200 | 17, 10 | 31, 22 | 41, 24 |
| 400 | 21, 11 | 38, 23 | 49, 40 |

`TestALeapOfLoadDoesNotFillADeepQueue` fails without it, and shows the rest.

## What stays open

- The first sign takes a second, in which such a load and its repeats queue for seven. Reading twice a second under a high load changed nothing. Only a slow start for every voter would prevent it, and that would cost votes on every link with room.
- On 10 or 12 kB/s behind a queue of 300 ms, a node that nobody asks refuses a third to over half of the time. The sampler alone needs three quarters of such a link, so no rule of the polls helps.
- 64 neighbours on 28 packets a second, and a policer that allows under 16 packets at once, were not tried again.

## A second attempt

2edceced takes a reading as soon as the load passes what the link is trusted with, and stops replying when that reading is overdue, half a second before a trial would be. On three seeds of the nine cases above, it ended the halt in two runs, took up to 7 s off those at 120 and 200 queries a second, and at most 1 s off those at 400. Stopping the trials' bursts too gained a second more. It was reverted, since busy voters would ping eight times as often for that.

## Cost

A busy voter whose round trip leaps by over 700 ms sheds queries until a trial has found room.
