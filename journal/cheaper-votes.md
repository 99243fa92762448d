# Cheaper votes

**Side by side on one core, a vote fell from 0.75–0.79 of 0.8.2's time to 0.67–0.71 where nodes live for a day, and from 0.91 to 0.76–0.79 at the brief's churn. That is on the line of the musts, 0.70 and 0.80, and [alternating runs](#alternating-runs) gave 0.68 and 0.76. The longer allowance, which saved a wake-up, was then taken out, since it slowed the median poll. [Without it](hash-chains.md#without-the-longer-allowance) a vote takes 0.69 and 0.82, so the churn misses.** None of that came from faster code. It came from work that was left out: a cipher, three draws a second, spacing that nothing called for, and, for a while, one wake-up in six. The goals of 0.5 and 0.6 are missed, and [the last section](#what-stands-in-the-way) says why.

## Problem

[The last attempt](cheaper-loop.md) found the cost spread over 400 cold functions, and stopped. So this time we asked of each line of the profile why it runs at all.

## Method

`steady`, with the builds side by side on one core of a busy virtual machine, two to four daemons each, for 40 to 100 s. Equal builds differ by about 1.5% there, and one build's share by up to 0.04 between runs. So gains under 2% are from `perf record -C` at 10 kHz, which adds a third to the cost.

## The roofline

Nodes live for a day. The shares are by `perf`, and are scaled to 112 µs for 0.8.2. Each of our builds had a run of its own beside that one. The limits are arithmetic.

| µs a vote | 0.8.2, three runs | fe5d76aa | Before five wake-ups | With them | Limit |
|---|---|---|---|---|---|
| The kernel's UDP | 24–26 | 23 | 25 | 24 | 13 |
| Sleeping and the scheduler | 11–12 | 12 | 13 | 10 | 9 |
| The API | 8–9 | 8 | 8 | 8 | 1 |
| The loop, parsing and logic | 31–33 | 29 | 29 | 27 | 0 |
| Public keys | 24–29 | 5.7 | 5.0 | 6.2 | 5 |
| Seals and tags | 6 | 5.2 | 1.4 | 1.2 | 0.5 |
| The collector and saves | 2.5 | 1.2 | 1.1 | 1.1 | 0 |
| All | 112 | 84 | 82 | 79 | 29 |

The columns differ by less than the changes gained within one run. The first of our runs was on a quiet machine, where 0.8.2 took 160 µs under `perf`, and the second on one where it took 189.

### The last runs

| Side by side, on fresh seeds | Share of 0.8.2 | Median poll, ms: ours; 0.8.2's |
|---|---|---|
| A day (22e32c41) | 0.67 | 343; 339 |
| At 20 rounds a second | 0.77 | 458; 483 |
| Churn | 0.79 | **394; 376** |
| Churn, two runs of d5eb9440 | 0.76, 0.78 | 343; 375, and 376; 392 |

### Alternating runs

Three of `bench/costs` in a fresh machine, at bc7c8417, which has neither the mend of the spacing nor five wake-ups, gave 0.81, 0.91, and 0.85 at 20 rounds. Their first pair gave 0.69, 0.81 and 0.75, and the host then drifted by a tenth. By those medians and the gains below, we expect 0.73 to 0.76, and 0.80 to 0.83. [Later runs](hash-chains.md#on-an-idle-machine) gave 0.68, 0.76 and 0.74, and found the median poll 26 ms slower among 24 prefixes.

## What each change gains by itself

| Change | A day | Churn | How known |
|---|---|---|---|
| [A tag for a box](#a-tag-for-a-box) (4a9000e4) | 5.7%, and 3% of the bytes | 4% | Two runs at once; the profile |
| [Chained polls](#chained-polls) (835e0f4a) | 2.7% | 4.3% | 20.9 draws a second for 23.0, and 21.2 for 24.2, times what draws had in the profile |
| [Dead hosts are no policer](#dead-hosts-passed-for-a-policer) (11d9ac48) | None | 7%, with the five wake-ups that it allows | Side by side: 39 thread switches a second for 44. An earlier run without those showed only the switches |
| A poll starts in the step that rings its alarm; askers are noted with the sampler's step (1ec0bd53) | 1.5% | 1.2% | The profile, and 2 switches fewer. One run's time did not show it |
| [Five wake-ups](#five-wake-ups-again) (316d590b, taken out in draft 28) | 6.4%; 9.7% among 1,200 prefixes | About 5% | Side by side; at churn, by two runs |

At 20 rounds a second, one run of all but the last change gave 0.78.

### A tag for a box

A vote was sealed with XChaCha20-Poly1305 under a key that three hashes gave. That is under a microsecond when hot, but its code is long, it allocates, and both halves ran in nearly every wake-up. Nobody had asked for secrecy: the manual says that polls are in the clear, and anyone may ask a node anything. A short Answer already rested on a SipHash tag under the kept secret, so a vote under that secret now does too. It needs no salt, which saves 8 bytes.

We spent a while on how to tell 0.9.0's peers apart, by a flag or by a cookie's spare bits. Then we saw that 0.9.0 has no kept keys. Boxes stay for the first query of a seat that has none.

A poll's replies now share one allocation.

### Chained polls

[An open round gives no rest](open-rounds.md), since it may yet be dropped, and so each cost a draw a second. [A formula that spared some](cheaper-loop.md#fewer-draws-for-open-rounds) made rounds less independent. But a schedule hands over its results in order. So its open polls can count on each other, if the later ones are dropped whenever an earlier one is. The rounds that are used are then exactly as far apart as before, at 20 draws a second.

The price is up to two more lost results for each stall of over a second. Single calls may be used in any order, and a reader that states `Open` may drop what it has been given, so both keep the old rule.

### Dead hosts passed for a policer

We had put the churn's higher cost down to public keys. But its daemons made 45 thread switches a second for 41, and held 1% of their votes for over 80 ms, in both releases. A log showed why. Twelve repeated challenges in a step meant a policer, and a voter then spaces its packets for 45 s. At 3% a minute, the dead hosts of a node that is half an hour old cause seven on average, and twelve in every tenth step. A spaced voter woke 24 times between two of the sampler's steps, for 18.5.

| Sign of a policer | Result |
|---|---|
| Twelve challenges that are repeated for the first time | Still came at churn, and `TestPolicerHaltsNoNodeThatIsOftenChallenged` failed |
| **Twelve repeats, and half as many again as the step's winners** | What a policer drops piles up until that holds. The tests of policers pass unchanged |

The median poll at churn fell from 376 ms to 338, since it is now on the near side of [the cliff](cheaper-loop.md#five-wake-ups).

**It is not wholly mended.** The dead come in bunches, and four daemons still saw the sign three times in 70 s, as with 31 repeats for 12 winners. A shorter hold for this sign is the next thing to try, behind a real policer.

### Five wake-ups, again

**They were [taken out again](hash-chains.md#without-the-longer-allowance) (draft 28), since among 24 prefixes the median poll was 26 ms slower, where 10 are allowed.** The rest of this section describes the build that had them.

They had been [reverted](cheaper-loop.md#five-wake-ups) because the median was 19 ms later at churn, which we took for bad luck on the cliff. It was the spacing. Both builds were over the cliff there, and the median is then one pause later: 373 ms with six wake-ups, and 392 with five. We saw the same again before the mend, 396 for 377.

| Allowance, and the first repeat | Switches a second | Time | Mean hold of a vote, ms |
|---|---|---|---|
| 9.5 ms, 331 | 40.8 | 1 | 21.2 |
| 11, 332 | 39.7 | 0.98 | 22.0 |
| 15, 336 | 37.5 | 0.97 | 24.3 |
| **18, 338** (another run) | 36.0 | 0.94 | 25.6 |
| 19.5, 339 | 35.2 | 0.92 | 26.1 |

With 18 as many polls end short of the cliff as in 0.8.2: 55.3% of 2,040, for 54.6%. The medians of that run were 347 and 341 ms, and of another 343 and 354. A third, of only 480 polls and with the played peers on one core, gave **394 for 337.** The harness adds each daemon's delay in opening its stream, of up to 25 ms. **It is a real trade:** the median is 7 ms later by design, where 10 are allowed, and 2 or 3 votes in 10,000 are missing, for 1 or 2. A short run can put either release over the cliff. Nodes whose polls take under 190 ms, and those with 8 rounds a second or more, gather as before.

One later run at churn had so much spacing that the median was 17 ms over 0.8.2's again. So a node that spaces its packets now gathers as before (d5eb9440). A build that is spaced as often as 0.8.2 then gave 379 ms for 392.

## What lost

**Fetching a step's memory at once** (404e2cef, reverted). Single loads take 1 to 2 µs after a sleep, which looks like walks of nested page tables. So at each wake-up we issued prefetch instructions, which don't wait, for what the step would need.

| Fetched | Time |
|---|---|
| The loop's, the socket's and the polls' structures, and the starts of all that they point to | 1.013 |
| One line of each of the 154 pages of code in a profile of that very program | 0.994 |
| All its 1,222 lines of code | 1.028 |
| Those, and the data | 0.999 |

So packing the hot path into fewer lines or pages can gain little, and we did not.

| Also | Result |
|---|---|
| No Go timer pending, so that the poller sets no timer of the kernel's. That was 1% of the profile | 1.002 |
| Asking near peers again sooner, to move away from the cliff | Not built. A seat knows its round trip only to within two pauses, so it would mend a ninth of the losses in time |
| Four wake-ups | Not built. By arithmetic under half of the polls then end at their repeat |
| A profile-guided build | Not tried again. It has lost or drawn four times, and the rows above say that layout is not the cost |

## Two cuts

Both are from [the list](what-can-go.md).

- **A kept turn for a far caller** (7d62364a). It calls again.
- **The node's shares of abandoned places** (ce1b4757). The node keeps one count. The server already shared open polls among processes, and now holds their unanswered queries for a round trip too. In a test of the server, up to 80 hasty processes leave a voter all its polls. The old shares did that for 300, and for the clients of one process. At first a stream of votes that was left early held all its places, which made a test fail one time in five.

## What stands in the way

- **The kernel is about 32 of 79 µs.** By the runs at 4 and 20 rounds, a packet that is sent costs about 7 µs under `perf`, and a call only 21. So larger batches gain little. On loopback over a quarter of that is the delivery. Only fewer packets would help, and 160 of a voter's 210 are queries and votes.
- **A wake-up costs about 1.4% of a vote,** and 21 a second are left. The median poll forbids fewer.
- **Go's scheduler.** [A raw sleep](cheaper-loop.md#what-lost) gains 3%, but no program can know when the runtime's next timer is due.
- **The API is 15 thread switches a second, and 10% in all.** Half of the switches are for room to write, [about 2%](api-limit.md). The rest is a confirmed `SetReply` and the reader's word that it is ready.
- **At churn, agreements are 15%.** Keys for both directions would spare a sixth of them.

With no logic and no API at all, a vote would take 0.39. So 0.5 needs two thirds of both gone.
