# Independent draws under the floor

It supersedes [laps](laps.md) and the choice of [traders.md](traders.md).

## The problem

At the line of 70.5% attackers were due 14.2%, so any small bias passed 15%. Testers found four:

| Who | Due | Got | Cause |
|---|---|---|---|
| [Ten nameless callers](bugs/closed/nameless-callers-pass-bound.md) | 14.27% | Windows of 15.4 | Each had a random part of the laps |
| [Rounds of 200 under a map](bugs/closed/laps-drop-capped-tenants.md) | 13.61 | 14.97 | Dealing assumed independent draws |
| [Peers on standby](bugs/closed/standby-passed-over-when-pressed.md) | 14.29 | 14.94 | Dealing passed them over |
| [Traders](bugs/closed/traders-gain-in-laps.md) | 14.0 | Windows of 15.8 | A trade resets a prefix's wait |

## Options

| | Bears | Why not |
|---|---|---|
| Laps, as they were | 28% | The table above |
| Laps only among up to 4,000 prefixes (5246c2d4) | 26 to 28%, and 24% in larger networks | The first three finds are all among 20 to 1,000 prefixes |
| Laps no longer than a seat, for named and even callers, without a map | 28% for those | A list of exceptions, and the draws serve all callers at once |
| **Independent draws** | 24% at every size | Chosen |

## The design

80 independent samples a second have the margin of 6.7 at a reach of 73.96%. The line is 74.26%, which leaves room for the answers that a node may lack. No node starts at 70%, where that was 68%. Soundings are independent too, since traders could raise a count that is made in laps.

A pressed node draws 96 a second, and more on demand. An even caller that is faster than the draws is dealt some seats twice, and at worst they are then worth 8/9 as many independent ones. We began with 90, which leaves no slack. A usual caller among 20 prefixes picks 110 seats a second for its rounds of 8, and was refused.

**Independent draws are not yet independent samples.** A seat that a caller is dealt k times adds k² to its variance. Three kinds of callers repeat seats:

| Caller | Remedy | Without it |
|---|---|---|
| Nameless ones together | The draws follow them up to 320 a second | |
| More than that, or one that asks in bursts | The node sums those squares for each client, and refuses it while its samples are worth less than its reach calls for | By arithmetic, margins of 6.2 and 4.4 |
| One that changes its name | A new name first takes the seats that are newer than itself, or that nobody has had. If those run out, the draws rise | Without the rise, ten that change every 2 s had 6.5 |

We first meant to refuse only the rounds that would repeat a seat. That leaves a caller the same seats and fewer samples, which is no fairer. So it is refused wholly. Its rounds are still dealt and thrown away, so that the sum shows when it has changed its ways. It is held to its worst for 150 s, or each burst would end in a spell of service.

A tester then found that this [missed first bursts and those over the floor](bugs/closed/bursts-served-without-margin.md), and that [one nameless burst stopped the others](bugs/closed/one-burst-refuses-nameless.md).

This judges callers again, which [an earlier entry](stated-pace.md) had ended. The difference is that it counts repeats and not speed. A caller that repeats no seat is never refused by it, however slow.

## Both designs on the same losses

These are modelled nodes for 11 minutes, with crowds and no churn, so 24.8% stands for 24% with churn. Triples are for 300 / 2,000 / 12,000 prefixes, and the margin is the median node's least, for one named and even caller. Independent draws are 5 nodes on seed 61001. The rows of laps are from [their entry](laps.md#both-designs-on-the-same-losses), before they drew 80 a second among 2,000.

| Lost | Draws | Served, % | Margin | Packets a second | Router entries |
|---|---|---|---|---|---|
| 19% | Laps | 100 | 7.7 / 7.9 / 7.9 | 47 / 61 / 88 | 510 / 1,090 / 1,350 |
| | Independent | 100 | 7.9 / 7.6 / 7.5 | 45 / 58 / 82 | 510 / 1,060 / 1,410 |
| 22% | Laps | 100 | 13.0 / 12.3 / 12.4 | 56 / 70 / 136 | 560 / 1,340 / 2,820 |
| | Independent | 100 | 9.6 / 9.8 / 9.9 | **115 / 134** / 156 | 580 / 2,090 / 3,100 |
| 25% | Laps | 100 | 12.4 / 12.1 / 11.8 | 58 / 71 / 142 | 540 / 1,370 / 2,870 |
| 24.8% | Independent | 100 | 7.9 / 7.6 / 7.7 | **131 / 148** / 164 | 590 / 2,100 / 3,160 |
| 26% | Independent | **31 / 29 / 28** | | 92 / 113 / 171 | |
| 28% | Laps | 100 | 10.8 / 10.6 / 10.5 | 59 / 73 / 150 | 530 / 1,480 / 2,880 |

At 26% each node served for minutes and stopped for good. The least margin of a full window there was 6.3, and of a half-served one 4.7. None passed 14.1%.

With 24% lost, 14 nodes among 2,000 and 12,000 served again a median of 18 and 16 s after a split in halves. Two among 2,000 took 82 and 83 s, which is [the slow proof](bugs/open/slow-proof-in-a-loss.md). A cut of 34% was noticed within 12 s, and one of 40% within 8.

In 100 cases of the seeded property, attackers got 0.002 points under their due. The testers' scripts, on real daemons at the deepest loss that is now served:

| Case | Left | Due | Got | Worst window |
|---|---|---|---|---|
| Rounds of 200 under a map | 301 of 400 | 13.29% | 13.33 | 13.61 |
| Peers on standby | 15 of 20 | 13.33 | 13.26 | 13.52 |
| Ten nameless callers | 752 of 1,000 | 13.30 | All were refused, while the daemons served others | |

## What the simulator showed

The new line is nearer to the promised loss in whole prefixes, and three things that had not mattered did.

| How it showed | Change | After it |
|---|---|---|
| Among 112 prefixes at 24% lost, a node that dropped two live ones for a moment's silence had too small a memory, and stopped at once. In the worst 5 s, 81% of the rounds were served | A pressed node whose memory is under its floor keeps its proven hosts | Every round, in the same run |
| Among 13 nodes that started together, one step's 17 to 21 hasty draws were all unanswered, and stopped a node in 3% of the runs. Why they were lost was not traced | A run is no shortfall if the open tries have already made up for it | None of 120 runs |
| A start took 64 s. Its earlier tries lay over the floor, so it made no soundings, and its memory had fallen under it | A memory under the floor gives no hope of proving that | The same run passes |

A larger budget of soundings for small networks was tried for slow starts, and taken back: a halt just under the line then sent 103 packets a second, for a limit of 100.

## What it costs

- **Four points of depth.** A network bears the loss of 24% of its prefixes, for 28%. Silent attackers take ten of them.
- A pressed node among up to 750 prefixes [sends over twice the packets](bugs/open/loud-in-a-loss.md).
- A caller of 40 samples a second is served to 21% lost, for 22%.

Two holes remain: [trades within the seconds of a draw](bugs/open/traders-catch-repeats.md), and [long bursts](bugs/open/new-name-for-each-burst.md).

## Repeating this

```sh
t="go test ./internal/node/protocol/core -v"
$t -run EveryCallerKeeps -margins 100
$t -run TrialMargins -trials 7 -sweep.seed 61001 -trials.depths 19,22,24,24.8,26
$t -run TrialTimes -trials 21 -trials.depths 24.8 -trials.kinds from50,restart,stop34,stop40
```
