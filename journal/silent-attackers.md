# Attackers who go silent, outside the promise

**Problem.** With attackers in 20 to 50% of the prefixes, telling every lie, nodes should start within 60 s and the mean share should be within 2 points of theirs.
`liars-30`, `liars-40` and `liars-50` leave out `drip` and `flicker`, and nobody had checked what happens with them. Both hide the attackers' prefixes from 0.5% of the nodes:
`drip` shows one more each second, and `flicker` hides all for every other 45 s.

These runs of 7 minutes have both tactics, and the core of `62374fa`.

| Attackers | Nodes | Seeds | Honest prefixes over the floor | Mean share | Slowest start | 99th percentile |
|---|---|---|---|---|---|---|
| 30% | 500 | 1 to 5 | 1.05 | 30.2 to 30.3% | 26 to 40 s | 25 s (seeds 1, 2) |
| 30%, ten times the victims | 500 | 6 | 1.05 | 29.7% | 41 s | |
| 30% | 1,000 | the scenario's | 1.05 | 30.1% | **85 s**, one node | |
| 40% | 500 | 1, 2 | 0.90 | 40.3% | **99 s, 85 s** | 25 s |
| 50% | 500 | 1, 2 | 0.75 | 50.4% | **194 s, over 156 s** | 22 s |

The share always holds. The start does not, at the victims.

**At 40 and 50% no node may serve.** The floor is two thirds of the live prefixes, the attackers' included. While they are silent, 60 or 50% answer.
A node can't tell that from a cut that hides honest prefixes, in which it must refuse. It serves once `drip` has shown enough and `flicker` is in its other half,
and it refuses again in later silences.

**At 30% the margin is too thin to prove.** The late node needed 762 prefixes, of 800 honest ones. It was still finding them when the attackers went silent at 45 s. Its estimate then stayed
between 700 and 793, never significantly over 762, and it served at 99 s, 9 s after they returned.

**A lower floor is no way out.** With two thirds of the honest prefixes as the floor (seed 1), every node started within 35 s and none refused. But the attackers alone then meet the floor,
and over a hundred nodes drew far over the limit at first, up to 88% at 40% and 95% at 50%.

**Decision.** The two tactics stay out from 30% on. A wait is the right result there, and a scenario that must fail guards nothing.

**A wrong guess.** After six runs of 500 nodes, 30% was taken to hold. The first run at the scenario's own size did not.
