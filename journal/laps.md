# Laps under the floor

Two more decisions belong to this one: [the proof near the line](proof-near-the-line.md) and [the budget of soundings](one-budget.md).

## The problem

A network bore the loss of 23% of its prefixes. Attackers add ten points by going silent, so any outage of over 15% let them halt it. At 28% a node served 3% of its rounds, and at 25% about one node in a hundred stopped by chance.

Independent draws can do no better: a caller of 80 samples a second has too few for the margin under 74%.

## The design

A pressed node draws in *laps*. Each has a fresh secret, which gives every prefix one turn. Whole laps leave nothing to luck, so the node can serve until attackers are due 14.3%. Over the floor draws stay independent, since [traders](#traders) gain from laps: a study measured 18.4% among 12,000 with no loss, for 10.8%.

That study found six things that laps need:

1. A rate that divides a usual caller's 80 samples, and grows as the root of the size.
2. The least-dealt seat is dealt first. Among 2,000 that halved a window's deviation.
3. More draws just over the floor, for windows that span the switch.
4. At most 80 draws, or a greedy caller leaves a usual one a random part of each lap.
5. A capped AS's lots are stepped by weight, and the line allows for what variance is left.
6. A lap waits while the node is not pressed, and is dropped after 10 minutes.

The first build was 42f72c12. What has changed since:

| Change | Why | What it gains or costs by itself |
|---|---|---|
| The rates are 40 and 80, where 20 was one too | A voter's open polls need 23, and short laps give traders less | Among 300, 59 packets a second for 45 |
| 80 from 2,500 prefixes on, for 3,700 | Traders go by a lap's length | Their worst window among 3,500 was 15.03% at 28% lost. Among 4,000 it is now 14.5% |
| The line has its own sum of the answers that are lacking | One sum, first against the floor and then against the line, had to be half forgiven at the switch | The forgiveness and the test for a hopeless cut are gone |
| The pace that a caller needs goes by laps | It went by independent draws, and 40 a second were refused at 22% lost on 10 of 85 seeds | None of 80 |
| A counted size is raised by what it may lack | See [below](#a-size-that-is-counted-too-low) | |
| The third change of the study ends when the router or link has been full | It alone stopped 20 of 150 nodes on a link of 37 packets a second at 16% lost | 2 of 150. Such a node can seldom be pressed, and has a margin of about 5.8 across the switch if it is |

We first let no caller raise a pressed node's rate, which keeps any node among 2,000 under 100 packets. But a nameless caller of four rounds a second, and jobs with new names, then got half of their samples too soon. Independence came first, so demand still raises 40 to 80.

| Prefixes | 300 | 2,000 | 3,000 | 12,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|---|
| The line, % | 69.8 | 70.0 | 70.5 | 70.6 | 71.3 | 72.1 |
| If a tenth of what counts is drawn by lot | 70.9 | 71.0 | 71.1 | 71.8 | 72.4 | 73.1 |
| If half is | 72.8 | 72.9 | 72.9 | 73.5 | 74.0 | 74.5 |

## Both designs on the same losses

These are modelled nodes for 11 minutes, with crowds and no churn, so 28.8% stands for 28% with churn. Independent draws are 12 nodes on seed 31001, and laps 7 on 61001. Triples are for 300 / 2,000 / 12,000 prefixes. The margin is the median node's least, worked out from its samples by prefix.

| Lost | Draws | Served, % | Margin | Packets a second | Router entries |
|---|---|---|---|---|---|
| 19% | Independent | 100 | 7.1 | 40 / 56 / 82 | 470 / 970 / 1,180 |
| | Laps | 100 | 7.7 / 7.9 / 7.9 | 47 / 61 / 88 | 510 / 1,090 / 1,350 |
| 22% | Independent | 100 | 7.7 | 73 / 92 / 123 | 550 / 1,470 / 1,930 |
| | Laps | 100 | 13.0 / 12.3 / 12.4 | 56 / 70 / **136** | 560 / 1,340 / **2,820** |
| 25% | Independent | 99.8 / 100 / 100 | 7.4 | 122 / 149 / 194 | 580 / 2,070 / 3,100 |
| | Laps | 100 | 12.4 / 12.1 / 11.8 | 58 / 71 / 142 | 540 / 1,370 / 2,870 |
| 28% | Independent | 3 | | 78 / 163 / 205 | |
| | Laps | 100 | 10.8 / 10.6 / 10.5 | 59 / 73 / 150 | 530 / 1,480 / 2,880 |
| 28.8% | Laps | 100 | 10.0 / 9.8 / 9.8 | 59 / 73 / 154 | 540 / 1,380 / 2,950 |
| 29.8% | Laps | 94 / 94 / 15 | 9.2 / 8.9 / | 67 / 77 / 172 | |

So shallow losses cost a large network more, and its small routers most. The goal of 30% is missed: with churn it needs a line of 69.2%, which leaves even 300 prefixes no room for the allowance.

At 28.8%, among 2,000 / 12,000:

| Case | Least margin of a full window, of 7 nodes | Of a half-served one |
|---|---|---|
| Held at 18%, then cut | 7.0 / 6.8 | |
| Healed to 18%; flipped in and out; dips | 9.4 or more | |
| Restart | 9.4 / 9.7 | 8.7 / 8.0 |
| Attackers silent for 20 s in 4 minutes | 9.3 / 10.0 | 8.1 / 8.4 |
| Silent whenever they are ahead | 9.2 / 11.1 | **6.2** / 6.8 |
| Cut to 38% after each 100 s served | | **6.2 / 5.7** |

The window in which a node stops at its very line has as little as 4.5. None that was half served passed 14.6%.

Behind small routers and on a thin link, with attackers silent for a part of every 3 minutes, these are the percent served. Independent draws are means of three seeds, and laps are of one, which strays by 2 to 5.

| | 4,096 entries, 14% lost | 17% lost | Silent for 90 s | 1,100 entries | 45 packets a second |
|---|---|---|---|---|---|
| Independent | 82 | 77 | 56 | 72 | 71 |
| Laps, with quick starts | 82 | 76 | 55 | 65 | 69 |

## Traders

[A later entry](traders.md) has sharper traders, the designs that this one only argues about, and the 80 draws from 750 prefixes on that they led to.

They hold a tenth at each moment, and swap a prefix once it has had its turn at one victim: at most a tenth of theirs in any minute. These are mean (worst window) in %, on two nodes for 15 minutes.

| Among 12,000, at 28% lost | |
|---|---|
| Nobody trades | 13.8 (14.0) |
| They wait for the seat to end, as the study's did | 14.4 (14.7) |
| And trade early in a lap, which they tell by their repeats | 14.6 (14.9; **15.05** in another run) |
| They give a prefix up as soon as it has answered | 14.9 (**15.3**) |
| They trade without limit | 16.8 (**17.6**) |

| The worst window of the sharper two | 2,000 | 2,500 | 4,000 | 6,000 | 8,000 | 12,000 |
|---|---|---|---|---|---|---|
| 28% lost | 14.4 | 14.6 | 14.5 | 14.8 | **15.1** | **15.3** |
| 29.4% | 14.8 | 14.9 | 14.8 | 14.97 | **15.4** | **15.5** |

So against them the margin is not kept from about 2,500 prefixes on, and the bound not from about 6,000. We had believed the study's trader to be the sharpest, and a tester wrote better ones within the hour.

**No design that we can find serves 28% among 12,000 and keeps the margin against them.** Laps remove noise because a prefix that has just been drawn is less likely next. If it lacks g turns on average, the variance falls by the part 2g, and a trade gains g turns. Take a part λ of the draws in laps. The sharpest traders' mean is then 13.9 + λ points, and the deviation 0.22·√(1 − 0.82λ). The margin is greatest at λ = 0, which is independent draws, and is 5.0 there. These do not help either, by reasoning:

- **Newcomers wait for the next lap.** That hides about 0.8 points more of honest churn, which is all the room at 28%. And traders can have their spares remembered beforehand.
- **Each prefix has its own phase,** so that no lap has a start to aim at. That leaves the study's trader, with a margin of about 6.5, and needs a record for each prefix.
- **Decoy challenges.** A peer learns of its seat anyway, when clients call it.

We built both choices:

| | 2,000 prefixes bear | 12,000 bear | Traders' worst window |
|---|---|---|---|
| A: the line provides for traders only as far as 29 and 28% leave room | 29% | 28% | 15.5% |
| B: it does so wholly (53c7dacc) | Under 28% | 23% | 14.7% |

B is no better than independent draws among 12,000, so the product is A. Under the floor, the threat model counts every prefix that attackers have held in 15 minutes. Traders whose whole stock is a tenth gain nothing by that count.

A network can have B by its floor. At 85% of 12,000 prefixes it serves at 25% lost, but traders got 15.1% of a half-served window at 26%. At 87% it serves at 23%, and their worst window down to where it stops was 14.7%.

## A size that is counted too low

Under an outgrown floor the line is a share of a counted size, which is [low by design](one-size.md). One node kept 164 for a true 173, and would have served at 66.7%.

A size is now raised by four standard errors of its counts and 1%, or by 3% if it was saved or stated. That must not cost a right floor its depth, so it applies only as far as the size exceeds the floor's, but for what is beyond 3%. So under an outgrown floor a node bears about 26%.

Our first version took the error from the latest counts. A node that had restarted had only one or two, and raised a good size by a tenth. Histories on fresh seeds showed that. Their judge also demanded service where a network had grown beyond a cut, and attackers with it. That passed on 100 of 100 fresh seeds.

**That rule failed one of 44 further seeds.** A node that had seen 118 prefixes, and kept 117, served for 26% of an era in which it reached 79, which is 67%. Attackers in a tenth are due 14.9% there, so windows can pass 15%. `go test ./internal/node/protocol/reach -run NoHistoryMakes -history-seed 902103 -histories 1` shows it. A simulated restart that [served for 15 s at 32.1% lost](judging-deep-losses.md#losses-in-the-simulator) may have the same cause.

The cause of both was the proof, and not the size. [One test](one-test.md) mends it, and replaces the rule for a size too.

## Repeating this

```sh
t="go test ./internal/node/protocol/core -v -sweep.seed 61001"
$t -run LapsMargins -laps 7 -laps.depths 19,22,25,28,28.8,29.8   # also -laps.kinds from,to,flips,dips,restart,silences,lucky,timed
$t -run LapsTimes -laps 28 -laps.depths 28 -laps.kinds from50     # also from33,newcomer,restart,stop34,stop40,then34
$t -run LapsTrading -laps 2 -sweep.seed 51001 -laps.sizes 2000,12000 -laps.depths 28,29.4   # -laps.floor 87
```

For independent draws, copy `laps_test.go` of f53c7dc9 into 7b3a4410.
