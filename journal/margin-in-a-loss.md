# The margin in a loss

## Problem

When [50,000 nodes lost a quarter](need-at-full-size.md#50000-nodes-lose-a-quarter), the worst full window drew 14.65%, where we had expected 14.3. If a fault lay behind that, a loss of 26 or 27% would pass 15%.

## What that run's record shows

It has each node's worst window, and its sums over the 355 s of the loss. It has no node's samples.

| Nodes that served through the whole loss | Number | Hostile: mean; standard deviation |
|---|---|---|
| All | 32,339 | 13.377; 0.211 |
| On a poor link | 588 | 13.424; 0.206 |
| With a greedy client | 57 | 13.364; 0.175 |
| Alone in their prefix | | 13.352; 0.211 |
| In a crowd of 256 or more | | 13.415; 0.213 |

So 28,400 samples varied like 26,000 independent ones. That includes the first seconds, before the draws rose, and every lasting difference between nodes. Such differences can thus have a standard deviation of at most 0.06 points. The kurtosis was 2.98. Over 3 standard deviations lay 40 nodes, for 43 expected, and over 3.5 lay 6, for 7.

We then played ideal draws around the run's mean of each 5 s, with four samples a draw until 10 s into the loss, and nodes that differ by 0.04 points.

| Each node's worst full window | Mean; standard deviation | The worst three |
|---|---|---|
| The run's 33,860 | 13.571; 0.221 | 14.39, 14.41, **14.65** |
| The 307 of them that had stopped | 13.574; 0.237 | 14.15, 14.19, 14.24 |
| Ideal draws | 13.572; 0.220 | One reaches 14.65 in 2.2% of such runs |

Nothing else sets that one node apart. It had a good link, was no victim and never stopped. Its bytes were usual for its prefix, and its lowest stated reach was near the median, so it drew as often as others and found as much. The run's worst window was still 14.64% at 380 s, long after any first view.

**So our expectation was wrong, and the derivation holds.** The usual worst is about 14.5, and this run had the luck of one in 45. A fault that strikes one node in 30,000 and leaves no such trace can't be ruled out from that record. So each node's worst window now has its independent draws and its mean stated reach.

The 14.3 had left out two things:

- The mean in the loss was 13.47, where 13.32 was due. Nodes found 74.2% of the network, of a live 75.1%. The sweep, which has no churn, has no such gap. The rule goes by what a node finds, so this costs depth and no margin.
- A node's worst of 80 overlapping windows is 0.1 points over its mean.

## The worst depth

Each depth has 210 modelled nodes among 2,000 prefixes, for 335 s. The chance is 50,000 times the mean of z·φ(z), for each node's least margin z. The draws' skew adds half as much again near 27%, and makes it 2.6 times as much near 20%.

| Lost | 19.7% | 20% | 26% | 26.7% | 27% | 27.2% | 27.4% | 27.7% |
|---|---|---|---|---|---|---|---|---|
| Nodes that fill a window | 210 | 210 | 209 | 207 | 169 | 52 | 3 | 0 |
| Least margin | 5.96 | 5.84 | 6.41 | 5.97 | 5.69 | 5.50 | 5.42 | |
| Chance that one of 50,000 passes 15% in 5 minutes | 0.03% | 0.02% | 0.00% | 0.12% | 0.43% | 0.43% | 0.04% | |

That peak is the 0.4% which a margin of 5.86 stands for, so we left the least share at 73%. With the lab's gap of 0.8 points it lies at a loss of 26.3%, which is `lab/sim/testdata/worst-depth.toml`.

## Why 1,497 survivors served under 95%

A stop of 18 s is enough for that, and a new proof nearly always takes longer. We had blamed poor links, but those had 3.7% of such nodes, and good links 3.2%.

| Nodes | Who | Cause |
|---|---|---|
| 208 | All but three of the victims | Attackers hide from them or go silent, which leaves 65%. They must refuse |
| 110 | Those that had joined after the launch, restarted, or never served | Not traced |
| 469 | Others, in the first 20 s | A hopeless count, by bad luck. Mended |
| 710 | Others, later | Chance, a point over the need. The last to launch stopped twice as often, and after 2 minutes those in the largest crowds three times |

The last two causes are from smaller runs that printed why each node stopped. Among 2,000 simulated nodes, 11 of 13 stops were for a count under 60%. That count came from the shortest run of tries which disproved the floor: about 100 tries, picked for their bad luck. Now the tries that are still open must agree.

| | Before | After |
|---|---|---|
| Those 2,000: nodes that stop; rounds served | 13; 99.66% | 1; 99.93% |
| Modelled nodes that stop within 25 s of losing 26%, of 900 | 8 | 1 |
| Seconds to notice a cut of 40%: mean; slowest of 200 | 9.3; 13.75 | 9.8; 13.75 |
| Of 50% | 7.0; 9.75 | 7.0; 9.75 |

Attackers gain nothing new, since a cut to 62% has always got past that test. A limit of 54% instead would have spared 9 of the 11, but let every cut of 45% draw more.

Of six other stops in such runs, five came from the test that a pressed node fails by chance once in 10,000, and one from Page's sum. Longer odds would keep those five serving. They would also keep more serving beyond 27%, where the margin is least, so they were not tried.

## A leak

That run's memory grew from 80 to 90 GB while its load was steady. A user's hand dropped an ended seat only when a pick met it. A user who always finds unused seats makes no such pick, so its list grew by up to 1.6 kB a second. That is so while a node is pressed, or is set to draw more than its client takes. The list is now cleared of ended seats when it outgrows the view (e40b3404).

## 50,000 nodes at the worst depth

`worst-depth.toml --nodes 50000 --seed 411222` ran once, on the product of fb16b700 without f42f6a9d. It took 34 minutes on 20 cores. **No node passed 15%: the worst of 12,634 full windows drew 14.6%.** We had predicted 14.6 to 14.9.

- That window varied like 21,200 independent draws, and its node stated a reach of 73.4%. So its mean was 13.6%, and it was about four standard errors out, as the worst of so many should be.
- 24,955 of 46,032 nodes refused at some time, where we had guessed a third to a half. From 170 to 215 s the lab counted the network as halted. So with churn, service ends between 25 and 26.3%.
- The live heap fell from 80 GB to under 60 as nodes stopped.
