# One clock, and rounds that state their time

How peers show a freeze is in [peers' clocks](peers-clocks.md). This is about the host, the API and its clients.

## Problem

To catch frozen machines, 0.8.2 made the node's clock leap whenever the date did. The server and the clients kept theirs, and each worked out a round's time from its number. Testers stepped the dates of real daemons:

| At 9d205b9b | |
|---|---|
| A stream without a pace, after one step of 1 s, 3 s or an hour | 50, 20 and 1 of its 240 rounds a minute, for good |
| The Go client's `Polls`, after a step of 5 s and a stall of 3 | Results of 3.2 s passed a limit of 1.7 |
| The manual's rule, after three steps of 4 s | Gave each peer 12 s too much |
| A TypeScript voter that stalled for 5 s, with no step | 19 of 20 old polls passed the check of `expiresAt` |

The last shows that one clock is not enough. A result had no time of its own. Nor does a number give one: a poll starts late if its reader was busy, and a bunch is drawn early. The Go client had a guess for each.

## What a message states

| Option | Verdict |
|---|---|
| A date, as the users' study asked | Wrong between hosts, and across any step. It is given, as `drawnAt` and `askedAt`, for people and logs |
| The daemon's `CLOCK_BOOTTIME` | Exact on one host, and meaningless on another or in a time namespace |
| The age as the message leaves | Misses the socket and the reader's buffers, where rounds grow old |
| **The time since the request arrived** | The client adds it to its own steady reading from before it asked. That errs only toward too old, by the request's way, and compares no two clocks |

Only the last was built. It has two weak points, and each takes one line of the check. A stream that began late looks old for good, so a message that fails replaces its stream. Another host's clock may run fast, so the start moves back whenever a message would be from the future. What that leaves is the delay of the quickest message, which for results without single votes includes the poll. At 50 ppm it takes four hours to gain 700 ms.

A client's own machine can be frozen too, with messages in its socket. No daemon can take those back. So the check's last rule is to ask again once the client's own date has been set.

The Go client now ignores the daemon's dates, except for the span from `dueAt` to `keepUntil`. These went: `earliestDraw`, `putOff`, `timely`, `allowFor`, the shifting of dates in `schedule` and `spaceOut`, the dating of neighbours by their expiry, the time of each ask, and the fallback to HTTP. A daemon whose date is an hour behind used to give only `ErrExpired`, and now works.

A 0.8.2 daemon states no time. Its streams were at first refused, but a release must work beside the one before, and the benchmarks need that. So `unstated.go` dates its events by their numbers, and its neighbours by their expiry. An event from the future shows that the numbers have leapt, and replaces the stream. On one host the client also sees the step itself. From another, a step that is shorter than an event's delay is not seen, and makes events look younger by that much. The first version let the due times creep by 1%, since the client asks for a bunch when it expects it, and a number can't say that the draw was late for that. `bench/capacity samplers 60` showed 79.2 samples a second.

## What a step costs

A step forward is a sign, and moves no clock. Over 1.5 s the core asks its peers, and streams wait for the verdict. A refusal would withdraw their whole look-ahead, which at 1.5 s is 4.7% of a period of 32 s by itself.

Of 256 polls, with two steps forward and a peer that never replies:

| What becomes of open polls | Library | Go client | The manual's check |
|---|---|---|---|
| The clock leaps (8b44cdf5, with one step of 582 hours) | 210 | 210 | 207 |
| They wait for the verdict (1ee9a780) | 250 to 255 | 250 or more | 247 |
| They are dropped in silence (43dd20fe) | 250 | 248 | 245 |
| **They are dropped, and one is refused at once** | 250 | 250 | 251 |

Waiting lost since the polls' expiries were by the old date. After a large step all three came as refusals, and to date them anew would be a second rule. Silence lost since a reader looks at its date only with a message: it heard 700 ms late, and then hung up on three more polls. The price of the winner is that a library's reader has one refusal a step, which ends a streak.

On 24 real daemons, of 512 rounds, with the dates of one daemon and its Go application stepped every 32 s:

| Step | `Sample` | `Polls` | `WhenDue`, 1.5 s ahead |
|---|---|---|---|
| +4 s | 511 | 501 | 505 |
| An hour forward (at 43dd20fe) | 512 | 499 | 488 |
| -4 s | 512 | 512 | 512 |
| +4 s, among peers of 0.8.2 (at 43dd20fe) | 339 | 328 | 307 |

## Wrong guesses

- *Peers' clocks make any check of small steps needless.* The property's second seed had a step of 0.8 s and then a true freeze of 1.0 s. Together they began a check, which passed, and a vote of 2.1 s was handed over. Now each step of up to 2.25 s is also added to the ages that it may hide.
- *The quickest message so far, creeping by 1%, can stand for the link's length.* A tester lengthened a round trip from 0.3 to 1.2 s. The client blamed its reader, and gave next to nothing for 25 s. It now goes by the measured trip too.
- *A judge can go by the last challenge.* Among a dozen peers each is challenged again at once, so the property passed a silent freeze before anything could notice one. A peer now leaves during each freeze.

## Tests

`test/clocks` has 17 readers: the library, a near and a far Go client, and the manual's check over both kinds of pipe, Connect and gRPC. Peers vote with the true time. It runs once in real time, and eight times for the library in virtual time. It passed on 4 seeds in real time and on 24 in virtual time. It fails without any one of these: the client's look at its date, its limit on results, the node's dropping of open polls, its check after a sign, the ages' share of small steps, and the manual's limit.

## What is left

The first three have since been [ended](making-up.md), the third for steps of up to 8 s.

- A step forward costs the polls in flight, so steps every few seconds cost more than 5%.
- `WhenDue` drops each round that it holds if the new date has passed a peer's expiry. That is up to its whole look-ahead a step: 4.7% at 1.5 s every 32 s, and by arithmetic 9.4% at 3 s. It could keep them once a later round has come without a refusal. But if only the reader's machine was frozen, the daemon never refuses, and they are stale.
- Among peers of 0.8.2 each step of over 1.5 s costs a new proof, which is 11 s. 0.8.2 bore steps of up to 8 s without a refusal.
- `Round.DrawnAt` and the other dates have Go's monotonic reading, so `Expired` holds when the date is set back. In other languages only the check does.
