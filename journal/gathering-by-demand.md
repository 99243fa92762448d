# A voter's costs, apart from cryptography

With sealed votes, a voter now takes 0.65 to 0.71 of dc743fb's time, where 0.70 was required. **A flooded sampler takes 0.79, and misses.** So do the goals of 0.5, for time and for memory.

## Problem

At dc743fb a vote took 158 µs, of which 92 were not cryptography: the socket 31, wake-ups 16, logic 24, dealing and the API 16, the collector 5. [The last attempt](cost-without-the-protocol.md) left a voter at 1.06 of that.

The profile understates wake-ups. Taking 11 a second away saved 16 µs a vote, so each costs about 120 µs, mostly as cache misses in whatever runs next. A voter that nobody asks took 0.72 of the mean voter's time, since it woke as often. A poll's 15th vote was allowed to come 10 ms later.

## Method

`steady`, with the daemons on two cores of a busy virtual machine and the harness on two others. Builds ran side by side, four to nine daemons each, for 40 to 60 s. One build's share differs by up to 0.05 between runs, and by about 0.015 within one.

The played peers now hold a query as long as the build's own daemons do, so a build pays for answering late. `-mix` gives each daemon the demand of one part of a network in Ethereum's shape: for six, 0.01, 0.04, 0.16, 0.63, 1.63 and 3.53 times the mean. None of the gains below is the harness's.

`perf record -p` doubled the cost at 15 kHz, and blamed the scheduler. Sampling whole cores at 2 kHz added about a tenth.

## Gathering by demand

A vote waits for half a pause at each end. A node that is asked d times as often as it asks holds up 1+d votes for each of its own. A model of a schedule of four polls a second, with round trips of 20 to 300 ms, compared the rules:

| Rule | Wake-ups a second, and the 15th vote's delay: all alike | The mix | The mix on a LAN |
|---|---|---|---|
| Every 31 ms | 32 | 32 | 32 |
| 58 ms over the root of 1+d | 24, 9.6 ms | 24.4, 5.0 ms | 24, 12 ms |
| That, and sleep while a poll is far from decided | 23.7, 4.5 ms | 21.3, 4.8 ms | 18, **34 ms** |

Prediction gains little, since the 15th vote's time scatters by 27 ms, and it fails where all votes come at once. It was not built.

The root gives the fewest wake-ups for a mean delay, and was landed first (0a6bf6cc). **Its bound was wrong.** It assumed that a node which never polls answers at once, but that one pauses for 31 ms. A lone poller got its votes 12 to 14 ms later, which a test of one poll's time showed in 3 runs of 20.

The rule now is 31 ms + 19 ms / (1+d) (690e07a1). Each node then adds 9.5 ms for each vote that it asks for, so no shape of network can pass the bound. A poll's start and its repeat need wake-ups of their own, and only whole steps fit between them: a limit of 58 ms gave the mean voter seven in an interval, and 61 ms six, which differ by 0.05. So a credit alternates between the two, and uses the whole allowance.

Only a *patient* node does this: one that asks for some 25 votes a second, with a timeout of 691 ms or more, no open `Votes` or quorum on demand, and a link that is not strained. No single pause passes 60 ms, so a repeat to the farthest peer is still in time.

| Measured, dc743fb and now | All alike | The mix |
|---|---|---|
| The 15th vote, mean of 1,440 polls, ms | 249.3, 258.1 | 248.6, 256.9 |
| A whole poll: median, ms | 334, 336 | 334, 336 |
| A whole poll: mean, ms | 394, 403 | 397, 410 |
| Votes | 99.98%, 100% | 99.98%, 99.98% |

**A poll that waits for all 20 is later by more than the allowance:** by 9 to 13 ms in the last runs, and up to 18 in others. It often ends at the read for its repeat, and now misses that more often. At 20 rounds a second, whose results wait for each other, one run gave 17 ms more, before [the allowance shrank with the pace](#a-second-reading).

## Each change by itself

Shares of dc743fb's voter. Each row is a pair in one run.

| Change | Without | With |
|---|---|---|
| Gathering by demand, and a schedule that keeps its messages | 0.916 | 0.810 |
| The seed is fetched at the first draw; fewer clocks; no walk of the alarms | 0.775 | 0.750 |
| The sampler's packets wait for its step, while handshakes were signed (3cb91705, reverted) | 0.750, 0.784 | 0.748, 0.775 |
| The same, once keys were agreed in the handshake (37ed3bcf) | 0.713 | 0.687 |
| And the memory is warmed for that step | 0.687 | 0.677 |
| `GOGC=50` for 75, with 8.5 MiB for 9.2 | 0.784 | 0.792 |

Keeping packets lost, and twenty minutes later won: X25519 takes 37 µs cold and 28 hot. A patient voter's handshakes now take as long as a sampler's.

Its first form kept packets in every voter. `TestALinkWhoseDelayVariesGetsOverCongestion` then failed on its own seed. Over 134 seeds it failed twice with the change and twice without, so the weakness is older. A step with kept packets takes milliseconds, which a poll on demand should not wait for, so only patient voters keep any. That test's node is not one.

A paced stream also lost a goroutine and two timers. That saved a voter about three context switches a second, and no time that one run could show.

## What lost

| Tried | Result |
|---|---|
| Profile-guided optimisation, from 24 daemons' profiles | Voter 0.935 for 0.908, sampler 0.893 for 0.848. Probably the inlined code is more to fetch. No `default.pgo` is shipped |
| Huge pages, by `MADV_COLLAPSE` | The program 1%. The heap 4%, for 3 MiB more |
| Building without cgo | No gain; 0.3 MiB less |
| `GOGC=35`; 25 | 8.0 MiB at about 1%; 7.8 at 5%. Joins and large calls would pay more |
| Pipes that do not wake for room to write | Not built. About 2% by the profile, for a poller of our own |

## The limits

| µs, by the last profiles | Voter | Flooded sampler |
|---|---|---|
| The kernel's UDP | 29 | 12 |
| Cryptography | 29 | 7 |
| Sleeping and waking | 15 | 1 |
| Logic | 24 | 7 |
| Dealing and the API | 17 | 5 |
| The collector and saves | 3 | 2 |
| `bench/cmd/floor`, as a share of dc743fb | 0.53, with pauses of 31 ms | 0.47 |

The sampler is at 34.4 µs and would need 30.4, which is nearly all of its API and dealing. No function of ours in it takes over 2%. Half of either would need a daemon that costs no more than the floor.

Of a daemon's own memory, 2.7 MiB are the runtime's tables, 2.7 the live heap, 0.5 stacks and about 1.5 half-used spans. So 0.5, which is 6 MiB, is under what is left with no slack at all.

## Each way in

µs a vote or a sample, dc743fb and now, with no flood, and the application's time where there is one. One daemon each, so allow a tenth. The large network was measured at 56fb7435, before keys were agreed in the handshake, and both before packets were kept.

| | 50,000 nodes | 1,500 nodes |
|---|---|---|
| Voter: the library | 152, 115 | 145, 95 |
| A schedule: the Go client; Python | 165, 123; 196, 148 | 155, 102; 189, 125 |
| A schedule: JSON; gRPC | 183, 147; 175, 146 | 180, 121; 169, 113 |
| A call for each poll: Go; JSON; gRPC | 163, 138; 204, 166; 198, 180 | 148, 113; 185, 133; 186, 146 |
| Answering each query: Go; Python over HTTP | 277, 234; 539, 443 | 263, 188; 511, 388 |
| A stream: Go; JSON; gRPC | 31, 25; 48, 37; 37, 35 | 24, 22; 44, 34; 30, 32 |
| A call for each round: Go; JSON; gRPC | 32, 35; 44, 46; 53, 51 | 29, 29; 38, 43; 47, 48 |

JSON's streams and polls went through reflection, and now do not: a streamed round comes in 0.5 ms for 1.0. Single calls gained nothing.

Answering each query is still the dearest. Its profile is flat: each batch wakes two processes.

A round of 1,000 each second takes 2.2 ms for 0.9 from Go, and **nine times the CPU,** since independent rounds of that size take 320 draws a second. A poll of 300 each second takes 2.3 times.

## A second reading

**At 20 rounds a second the 15th vote came 12 ms later, over the bound.** A fast schedule's timers had always cut the pauses short, so the allowance began from too long a pause. It is now less by what the timers took, 0.32 ms for each poll a second beyond four. That costs three wake-ups a second at 20 rounds, and nothing at four. A node that has no allowance left, as one that is asked three times as often as it asks at 20 rounds, keeps no packets either. Its CPU was not measured again.

These are 32 embedded nodes in virtual time, on the network of `bench/snowman`, with a schedule that yields each vote. Each is the mean of four seeds, or of one for calls of `Poll`.

| The 15th vote, ms | dc743fb | As first built | Now |
|---|---|---|---|
| All poll: 4 rounds a second | 233.9 | 243.3 | The same |
| 8 | 233.2 | 243.3 | 242.0 |
| 20 | 230.0 | **241.9** | 237.6 |
| One in eight polls: 4; 8; 20 | 229.1; 228.5; 225.6 | 238.6; 235.8; 235.8 | At 20, 235.3 |
| Back to back with a quorum, against 2c504bcf: all; a quarter, among schedules | 188.4; 204.8 | 188.7; 208.6 | |
| Back to back with none, until all 20 have come | 304.3 | **316.8** | |

- **Held challenges cost no share.** In [the audit's `outage`](fault-check.md#sealed-votes-and-gathering-under-faults), six daemons of earlier releases answered at once. Each was sampled 22,044 ± 41 times, and each of 14 that held their challenges 22,084 ± 43.
- **A join among voters** took 8.3 s for 8.1 (six newcomers, in the same virtual network).
- **Copies of a snapshot** share no more than before, since a later seed is only fresher. They do share the handshakes' present share for up to a second, with nonces of their own.
- **Witnesses that all pause for 60 ms** failed three tests of `test/uplink` on their own seed. Over ten other seeds those three failed 8 times, against 6 with 31 ms. The search found two older faults: [third pings that met their own burst](bugs/closed/false-proof-of-overflow.md), and [stalls that added up](bugs/closed/stalls-hide-a-full-link.md). The tests' witnesses still pause for 31 ms.
- **Those tests still depend on their seed.** Over seeds 2 to 5, five cases failed here, and four at 2c504bcf. All of the five are a flooded link that gives 92 to 98% of its votes, or draws that are held back while the delay varies at random. The second failed at 3 seeds of 66 before the third pings moved, and at 9 after, which may be chance.
- **A contested finality of 29 s** in `voting-fast` is Snowball's own. A run of 100 s times about one such question. In a model of 24 honest nodes and 3 attackers with a perfect sampler, 18% of 300 contests lasted over 20 s, and the median was 1 s. Two more runs gave 1.6 and 2.4 s, and 2c504bcf gave 3.9 and 1.6.
- **Paced streams** were read, and their tests run. Nothing was found. NAT trials and full cores among voters were only reasoned about: a patient voter holds what a sampler holds, and for no longer.

## Behind a policer

`TestVotersOnNarrowLinks/a_policer_allows_the_mean_rate` wants 97% of a voter's votes, in real time. At b99849e0 it got 95.4 to 98.8%, and failed two runs of six. We guessed that longer gathering makes larger bursts. **That was hardly it:** this voter pauses for 34 ms, not 31, and sends one reply more in a step.

A log of each burst showed that the node did not space its packets for the first 13 s. Only twelve repeated challenges in a step, or a high reading, began the spacing. This voter sends about three challenges a step, which lead their burst. And a reading needs only four of its twelve pings. So it was left to chance. Meanwhile a poll that began right after a step met an empty bucket, and lost 12 to 14 of its queries. A round that is mostly silent is not asked again.

Now the loss itself is the sign: a poll whose last six peers are all silent begins the spacing. A link that loses nothing pays nothing.

| Its own votes | 2c504bcf | Before | Now |
|---|---|---|---|
| The real test, ten runs side by side | 98.7 to 100% | 94.3 to 99.5%, in other runs | 100% in each |
| Six runs on four cores that other tests kept busy | | | 100% in each |
| `TestAPolicerCostsAVoterFewOfItsOwnVotes`, five loads on five seeds | | 98.8 to 100% | 99.6 to 100% |
| Its polls that wait for a repeat, of 240 | | 3 to 150 | 2 to 4 |

Over 20 seeds the highest load got 99.2% three times, since a node's first two polls were not trusted with a repeat. They now are, and it gets 100%.

Spacing every voter's packets would need no sign, but [takes a wake-up for each poll](poll-overload.md#a-policer) and [slows a quorum](quorums.md). It was not tried again.
