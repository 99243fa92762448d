# Laps under the floor

**Begun, and not in the product.** The code is 42f72c12, which was merged without its changes. `git diff 178caa36 42f72c12` has all of it: about 260 lines added and 50 deleted, and the measuring test.

## The problem

A network bears the loss of 23% of its prefixes. Attackers add ten points by going silent, so any outage of over 15% lets them halt it. At 28% a node serves 3% of its rounds. And at 24 to 25%, about one node in a hundred [stops by chance](bugs/chance-stops-at-a-quarter.md).

Independent draws can do no better: a caller of 80 samples a second has too few for the margin under 74%.

## The design

A pressed node draws in *laps*. Each has a fresh secret, which gives every prefix one turn. Whole laps leave nothing to luck, so the node can serve until attackers are due 14.2% and more. Over the floor draws stay independent, since attackers who trade prefixes gain from laps: a study measured 18.4% among 12,000 with no loss, for 10.8%.

That study found six things that laps need, and all are built:

1. A rate of 20, 40 or 80 draws, the least that keeps the margin. It must grow as the root of the size.
2. The least-dealt seat is dealt first. Among 2,000 that halved a window's deviation.
3. More draws just over the floor, for windows that span the switch.
4. At most 80 draws, or a greedy caller leaves a usual one a random part of each lap.
5. A capped AS's lots are stepped by weight, and the gate adds what variance is left.
6. A lap waits while the node is not pressed, and is dropped after 10 minutes.

We added three:

| Change | Why | What it gains by itself |
|---|---|---|
| Demand raises the rate only to 40 or 80 | A voter's [open polls](open-rounds.md) ask for 23 draws, which do not divide its 80 samples | With three open, the margin at 28% is 11.2 to 11.8. We did not run it without. Among 300 it costs 64 packets a second, for 45 |
| The line follows the size (1cc44850) | Small networks have margin to spare | 300 prefixes are served through 30.4%, and 2,000 through 29.6%. A return at 28% takes 17 and 29 s, for 22 and 32 |
| Half of the allowance is forgiven as a node is pressed (42f72c12) | At 20 draws it had no more allowance than the shortfall that had just pressed it | Of 824 simulated nodes 9 refused at 28%, for 137. A cut of 34% is noticed up to 2 s later at the median, and the slowest took 27 s, for 14 |

The last did not show in the core's model, but only in the simulator, among about 900 prefixes.

## Both designs on the same losses

These are 12 modelled nodes for 11 minutes, with crowds and no churn, on seed 31001. Triples are for 300 / 2,000 / 12,000 prefixes. The margin is the median node's least, worked out from its samples by prefix. The rows of laps are from before the last two changes, which left that of 28% as it was.

| Lost | Draws | Served, % | Margin | Packets a second | Router entries |
|---|---|---|---|---|---|
| 19% | Independent | 100 | 7.1 | 40 / 56 / 82 | 470 / 970 / 1,180 |
| | Laps | 100 | 7.8 / 7.7 / 8.1 | 46 / 62 / 101 | 510 / 1,100 / 1,290 |
| 22% | Independent | 100 | 7.7 | 73 / 92 / 123 | 550 / 1,470 / 1,930 |
| | Laps | 100 | 13.0 / 12.7 / 12.3 | 40 / 77 / **163** | 470 / 1,480 / **2,820** |
| 25% | Independent | 99.8 / 100 / 100 | 7.4 | 122 / 149 / 194 | 580 / 2,070 / 3,100 |
| | Laps | 100 | 12.0 | 42 / 81 / 174 | 470 / 1,370 / 2,860 |
| 28% | Independent | 3 | | 78 / 163 / 205 | |
| | Laps | 100 | 10.7 / 10.6 / 10.5 | 45 / 83 / 186 | 470 / 1,390 / 2,870 |

So shallow losses cost a large network more, and its small routers most.

Traders hold a tenth at each moment, and swap a prefix when its seat ends. These are their worst windows among 12,000, on two nodes each:

| | None | 3% a minute | 10% | Freely |
|---|---|---|---|---|
| Independent, 22% lost | 13.3% | 13.3% | 13.3% | 13.3% |
| Laps, 22% | 13.1% | 13.2% | 13.7% | **17.1%** |
| Laps, 28% | 14.1% | 14.4% | 14.7% | **17.9%** |

Free traders have then held nearly 40% of the prefixes within 15 minutes. The threat model would have to count those, for a pressed node.

The simulator adds churn and the full attack. Each row is one run of 9 minutes, on the seeds 31002 to 31007:

| Lost; nodes | Rounds served | Nodes that refused | Starts over 60 s | Worst node |
|---|---|---|---|---|
| 25%; 1,000 | 100% | 0 of 889 | 0 of 147 | 13.6% |
| 28%; 1,000 | 99.7% | 9 of 824 | 0 of 22 | 14.1% |
| 28%; 2,300 | 99.96% | 8 of 1,928 | 16 of 183 | 14.2% |
| 28%; 1,000, with a real AS map | 99.98% | 2 of 828 | 1 of 137 | 14.2% |
| 28%; 340, at 20 rounds a second | Not judged | 1 of 277 | | 14.1% |
| 29%; 340 | Not judged | 10 of 288 | | 14.3% |

The rounds and starts are only those of the times in which the judge finds the loss shallow enough.

## What is left

- **A return after half were lost** takes 17 / 29 / 43 s at the median, and 32 / 39 / 65 s at the slowest of 12. We want 30 / 30 / 45. A newcomer at 28% takes 30 / 55 / 83 s.
- **Among 12,000, a node that stops and proves again sends 230 to 240 packets a second,** where we want 200 at most. So does one beside a greedy caller, which also takes 2,000 prefixes to 140, for 100.
- **Near the line the margin is thin.** At 29.4%, single nodes had 6.6 across the switch, and a caller of 100 a second had 7.0 among 12,000. Half-served windows fall to 3.4.
- **A size that is counted too low now matters.** In `TestNoHistoryMakesANodeUnfairOrHaltsItBeyondOneWord` a node kept 164 for a true 173, and served at 69.4%. [The least of nine counts](one-size.md#why-the-least-of-nine-counts) is low by design, and the line has no room for that.
- **Attackers in half of each of ten capped clouds** stop 2,000 prefixes at 28%, and 27% is served. The manual must say so. The study starved three honest tenants of a cloud, which we did not try again.
- **25 tests of `core` failed** before the last two changes. Nine work out a margin as if draws were independent, and need the measuring test's estimate by prefix. About ten demand a stop at 26 to 30%, or show a bug that laps end. Not traced: an idle node's share beside voters, a crowd's rarest host, a voter's full router, and the draws of a vain hope.
- The lab's judge still asks each node, and not only the network, to serve at 28%. Its deadline for refusing, the audit's lines, the allowances in `luck_test.go`, the comment on the gate and the manual have not moved.

## Repeating this

```sh
t="go test ./internal/protocol/core -v -sweep.seed 31001 -laps 12"   # at 42f72c12
$t -run LapsMargins -laps.depths 19,22,25,28   # also -laps.kinds from,timed; -laps.open 3; -laps.pace 100; -laps.beside 64; -laps.clouds 10
$t -run LapsTimes -laps.depths 28 -laps.kinds from50,newcomer,stop34
$t -run LapsTrading -laps 2 -laps.sizes 12000 -laps.depths 22,28
```

For independent draws, copy `laps_test.go` alone into the product. The simulated losses are like `lab/sim/testdata/lost-28.toml` there, at 120 s.
