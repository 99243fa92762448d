# Attackers who trade prefixes

## The problem

[Laps](laps.md) let a node serve through a loss of 28%, because a prefix that has had its turn is not drawn again soon. Attackers can use that. They hold a tenth of the prefixes at each moment, and swap one for another as soon as it has had its turn at their victim. The aim was that those who trade a tenth of theirs a minute never pass 15%, and leave the margin of 6.7 standard errors.

We knew that they got 15.3% among 12,000 prefixes, and had only argued that no design helps. We believed that networks of under 6,000 were safe. That was wrong. Sharper traders tell a new lap by their first repeat, and spread a minute's trades over the starts of its laps. They got **15.1% among 2,000** at the line. Some also traded while a halted node's lap waited, and got **15.5% among 2,400**.

## Why it is hard

Say that a prefix is due g fewer samples after it has given one. That is what removes luck: the variance of a window falls by the part 2g. It is also what a trade gains. Among 12,000 prefixes a window has 24,000 samples and 600 trades, so the attackers' mean rises by 2.15·g points, and 6.7 deviations come to 1.49·√(1 − 2g). At 28% lost, with churn, there are 0.96 points for both. The sum is never under 1.07, and the ends of a window add to it. More draws don't help, since the gain is in samples.

So a design must see the trades. But honest nodes leave at 3% a minute, which is 223 prefixes beside the traders' 120.

## Designs, in a model

2fd4b495 has the model, as `bench/cmd/traders`. It is one node with a perfect caller, among 12,000 prefixes of which 71.2% answer. Each design meets 49 traders, who differ in when they trade and how long a prefix stays away, and the table has the worst. Figures are the mean and deviation of 100 windows, in percent.

| Design | Nobody trades | Margin | Its sharpest trader | Margin | Worst window |
|---|---|---|---|---|---|
| Independent draws | 14.04 ± 0.22 | 4.3 | the same | 4.3 | 14.7 |
| Laps | 14.04 ± 0.08 | 12.4 | 15.35 | | 15.7 |
| Laps, with tenure | 14.70 ± 0.08 | 3.7 | 15.71 | | 16.1 |
| Laps, with tenure and audits | 14.70 ± 0.08 | 3.7 | 15.29 | | 15.6 |
| Each prefix has laps of its own phase | 14.05 ± 0.08 | 12.1 | 15.85 | | 16.1 |
| One order for good | 14.04 ± 0.06 | 15.4 | 16.04 | | 16.3 |
| The same, with half a tenure | 14.37 ± 0.06 | 9.9 | 16.40 | | 16.6 |
| *Spaced*: the next turn comes after a half to one and a half laps | 14.04 ± 0.09 | 11.1 | 15.11 | | 15.4 |
| Spaced, with half a tenure | 14.36 ± 0.09 | 7.2 | 15.43 | | 15.9 |
| Spaced, with audits and fines | 14.31 ± 0.09 | 8.0 | 14.41 ± 0.11 | 5.4 | 14.8 |
| Every 2nd independent draw of a prefix is its turn | 14.05 ± 0.19 | 5.1 | 14.53 ± 0.17 | 2.8 | 15.0 |
| Every 3rd | 14.07 ± 0.14 | 6.9 | 14.75 ± 0.14 | 1.8 | 15.2 |
| Every 4th, with a fifth of a tenure and fines | 14.17 ± 0.13 | 6.5 | 14.67 ± 0.12 | 2.7 | 15.1 |
| Every 6th, with audits and fines | 14.23 ± 0.11 | 6.8 | 14.55 ± 0.11 | 3.9 | 14.9 |

- **Tenure** gives a seat only to a prefix that answered at its last turn too. Honest newcomers pay for it. Traders don't: they take a prefix back before its next turn, and the node never sees that it was gone.
- **Own phases** are worse than laps. A prefix learns its phase from its turns, and then some hostile lap is always just beginning. We had guessed that they would halve the gain.
- **Spaced turns** are the best order, since a turn tells nothing more than that it has come. But the node's count is exact only in laps, where it knows how many prefixes the present lap has. We found no count for spaced turns that is both unbiased and as quiet, once the dead are forgotten. So they were not built into the node.
- **Audits** ask 40 more prefixes a second, for no seat. This is the only form of "a seat counts while its holder keeps proving it" that fits in 200 packets, and it barely does.
- **Fines** take two seats from a prefix that is found silent, and 0.4 from a newcomer. This came nearest, and is the one to try again. It falls short in three ways. Its margin is 5.4. If honest prefixes come back after 26 s, as when a host is replaced, they are fined too, and the margins are 5.4 with no traders and 4.0 with them. And a node knows no last turns in its first lap, which the model leaves out. Nor does the model's trader drop a prefix that has been fined.
- **Audits as a meter** would let a node serve until it sees traders. Those who answered their last turn are absent more than their missed turns explain. The meter reads the gain well: 1.39 points for a true 1.31. But churn gives it a deviation of 0.15 in a window. A threshold that stops one node in 40 by chance is 0.3 over its usual reading. Traders who stay at that threshold leave (0.96 − 0.3) / √(0.15² + 0.09²) = 3.8 standard errors, which is less than independent draws do. Counting turnover from turn to turn sees nothing of traders who come back.

Among 2,000 prefixes, laps of 40 draws a second leave a margin of 5.6 against their sharpest trader, and spaced turns 6.5. With 80 draws they leave 19 and 11.

## Two designs in the node

Both drop a lap that has waited for 30 s, and refuse a pace that has no margin against traders.

- **A** draws 80 a second from 750 prefixes on, where that was 2,500. Its line makes room for traders as far as a loss of 28% leaves any.
- **B** (5246c2d4) makes room for them at every size and for every caller. From about 4,000 prefixes on that is more than laps save, so there it draws independently, 90 a second.

These are the worst window and the margin against the sharpest traders, on two or three nodes for 11 minutes. The modelled network has no churn, so 28.8% stands for 28%.

| Prefixes | Before, at 28.8% | A, at 28.8% | A, at 29.4% | B serves through | B, there |
|---|---|---|---|---|---|
| 300 | 14.2; 22 | 14.2; 22 | 14.4; 17 | | |
| 2,000 | 14.8; 6.9 | 14.4; 21 | 14.6; 17 | 27.8% | 14.2; 27 |
| 3,000 | | 14.6; 15 | 14.7; 12 | 26.8% | 14.2; 25 |
| 4,000 | 14.7; 8.8 | 14.7; 8.9 | 14.9; **6.2** | 25.8% | 14.1; 23 |
| 6,000 | | 14.8; 7.1 | 14.9; **4.7** | | |
| 8,000 | | **15.2** | **15.4** | | |
| 12,000 | **15.6** | **15.6** | **15.8** | 25.3% | 13.5; 7.6 at 24.8% |

Among 12,000, A has a margin of 7.9 at 22.8% lost, and a window of 15.03% at 25.8%. At 28.8%, traders who wait for their seat to end get 14.96%, with a margin of 4.5. Those who trade without limit get 22%.

What each change does by itself, among 2,000 at 29.8% lost: 80 draws take the worst window from 15.03 to 14.64%, and cost 119 packets a second for 73. Traders who use a halt of 5 minutes had 0.11 points more than the others, and now have 0.04, part of which is due to the shorter laps. The pace costs slow callers their service: 40 samples a second are still served at 22% lost among 2,000, but not among 3,000, and among 12,000 a pressed node asks for 76.

The margins are those of a caller that is dealt each seat equally often, as at 4 rounds a second. One that takes 107 samples a second gets a third of the seats twice. By the formula it keeps about 4 against traders at the line among 2,000. So does any caller if the traders are half of the tenants of capped providers. Neither was run.

## The choice

**The product is A, and so misses the aim from about 4,000 prefixes on.** Under B a network of 12,000 bears 24%, about what it did before laps. Traders who hold a tenth at each moment and trade a tenth a minute hold a quarter of the network in 15 minutes, unless they take the same prefixes back, and then 11 or 12%. The threat model counts those under the floor. A network that fears them can set its floor to 87%.

## Within the counted tenth

All the traders above hold a tenth at each moment, and so more in 15 minutes. Those whom the promise covers have a tenth in all. So each spare prefix is one that they do not hold meanwhile, and they must take the same ones back. A prefix has one turn in a lap, and at best all of theirs get it, which is what they have without trading.

These trade a tenth of their prefixes a minute, at the starts of laps, and give each up as soon as it has answered. The cells are the mean and worst window in percent, and the least margin, of three nodes for 11 minutes at 28.8% lost (draft 10, seed 142001). All rounds were served.

| Spare, of their tenth | 2,000 prefixes | 6,000 | 12,000 |
|---|---|---|---|
| None, and no trades | 13.98, 14.19; 29 | 13.98, 14.20; 17 | 13.98, 14.19; 12.7 |
| 1% | 13.97, 14.15; 30 | 13.98, 14.22; 17 | 13.95, 14.20; 12.6 |
| 3% | 13.87, 14.07; 33 | 13.93, 14.26; 18 | 13.95, 14.25; 13.1 |
| 6% | 13.46, 13.70; 47 | 13.80, 14.05; 21 | 13.90, 14.26; 14.1 |
| 9% | 13.07, 13.31; 59 | 13.46, 13.68; 28 | 13.86, 14.20; 14.3 |

**They gain nothing.** With 12% spare, their absence halted the one node that we ran among 12,000. The margin takes its deviation from the honest prefixes' counts, so it leaves out any noise that trades add. The worst windows show little of that. `TestTradersStayUnderTheBound` has two of these cases.

## Repeating this

```sh
go test ./internal/node/protocol/core -run LapsTrading -v -laps 3 -sweep.seed 75001 \
  -laps.sizes 2000,12000 -laps.depths 28.8,29.4 -laps.traders sharpest   # also none, patient, hasty, hoarding, free, spare3
git checkout 2fd4b495 && cd bench && go run ./cmd/traders   # also -gap 26, -keep 27, -size 2000 -draws 40
```
