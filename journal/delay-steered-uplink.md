# Steering the uplink by delay, and why the timed meter stays

**The [timed meter](timed-uplink.md) stays.** A meter after LEDBAT (53374763) saved 320 lines and worked on links that reorder, but failed about four times as many cases. A graft of its one good idea onto the timed meter (32cb85a5) silenced links with room.

## Problem

The timed meter has 980 lines and five open bugs. One is a regression: [a thin link that reorders](reordered-links.md) gives no votes unless `uplink` is set. We hoped that one well-known controller would do in 400 lines.

## The design

One rate feeds a token bucket. Twelve witnesses are pinged twice a second while it binds. The rate grows while their median is near its least, and steps back a tenth when it is not. A stated rate is only its ceiling.

Delay alone can't begin a limit: [that gave 33%](stated-uplink.md) on a link with room whose delay swings. So the node holds its replies for 217 ms, and pings before, during and after. If most witnesses find the middle ping the quickest, the queue is the node's own, and the rate is cut to 93% of what passed between the outer pings. The pings leave 62 and 93 ms apart from the replies, so reordering does not matter. **That test was clean from the first run.** Everything that went wrong was in the steering.

## Results

`go test ./test/uplink`, with cheap signatures and without the hour of jumps. We tuned on seed 1. The figures are of seed 21.

| | Timed | By delay |
|---|---|---|
| Lines | 980 | 675, and 15 fewer elsewhere |
| Failed cases of about 370, on seeds 21 and 22 | 2 and 2 | 10 and 5 |
| 0.45 Mbit/s that reorders, votes a second, where 28 fit | **None** | 18 to 24 |
| 0.65 Mbit/s, stated a fifth or 15 times too high: votes, where 64% fit | **None** | 63 and 57% |
| % of what fits, on seven thin links | 88 to 94 | 83 to 94 |
| Behind a shaper that saves up 1 s, with a queue of 1 s | 97% | **71%** |
| A busy link with room, whose delay swings | 99% or more | **89%** |
| Recovery from an upload of a minute, on a link that is 90% used | 8 s | **31 s** |
| Refusals on 128 kbit/s after an outage, behind a queue of 1 s | 12 and 19 s | **38 and 37 s** |
| Floods at a fast pace | 99.9% or more | 98.4% or more |

## The way there

Failed cases on seed 1. Each step is against the one before.

| Step | Failed | Why |
|---|---|---|
| Two buckets, AIMD, and fresh witnesses for each reading (580 lines) | 74 | The median of fresh witnesses strays by 60 ms, so the rate overshot by a third before a queue showed |
| One rate, lasting witnesses, a step back at 75 ms, and the cut by the pause's own pings | 47 | Growth was credited to readings that had not tested it |
| Grow only on a reading that left while the rate bound | 28 | A short queue that is full looks like a slow path |
| Step back without bound until a reading is clear again | 23 | It fell to the floor under a swing |
| Drop the flood whenever a reading is high | 27 | On and off, which misled the pauses |
| A queue must show in two readings in a row, and a flood alone gets no haste | 12 | |
| A second pause that goes beyond the limit, to find room | 9 | |
| Six more variants | 6 to 15 | Each mended two families of cases, and broke two others |

**The wrong guess was that a textbook controller is small because its problem is.** TCP has an acknowledgement for every packet, and may lose a tenth of the link for nothing. A voter has twelve pings a second at best, blurred by 31 ms, and on 128 kbit/s one volley is itself 70 ms of queue. It must also lose under 1% on any link with room. Every exception to meet that came back, under another name. A timing measures the rate in one shot, whatever the delay, and that is worth its lines.

## The graft

Only when pings had been overdue for 5 s, the timed meter sent a trial's second volley 93 ms ahead of the burst, and took a fifth off the limit for each such trial that drained the queue. That was 60 lines more. The link that reorders then gave 2 to 26 votes a second, 19 on average, on three seeds.

But a delay that falls steadily passed for a drain, and such a limit had no way to end, since timings can't be trusted there. Links with room gave 1 to 59% of their votes in 15 cases. A cure needs the third ping and the pause beyond the limit, which is the whole second meter beside the first.

## What stands in the way

A reply says nothing back. If a repeated query, or a caller's next one, stated whether and when the last reply had come, every caller would be a witness, with no ping and no pause. Then the delivered rate would be counted, as in BBR. That needs a field in the query, and callers are not fair draws, so only those that the node has drawn could count.
