# A floor with a margin, and a gate that fits in it

## Problem

A floor of two thirds allowed attackers a mean of 15%, so luck took real daemons to 15.9%. The floor became four fifths. That leaves the gate little room: it must refuse
under the floor, and the loss of an eighth, which leaves 1.09 of the floor, must stop none of 50,000 nodes.

The gate counted standard errors. We drove it with modelled tries, 20 a second and a floor of 8,000, for 100 hours in each case:

| Live and memory, in floors | db8106c | Now |
|---|---|---|
| 1.07, 1.44 | 5 false refusals: 200 of 50,000 nodes in 5 minutes | 0 in 100 hours |
| 1.09, 2 | 11 | 0 |
| 1.09, 5 | 154 | 0 |
| 0.87, 5 | Began to serve 45 times | 0 |
| 0.95, 5 | 743 times | 9 |
| Extra tries a second at 1.09, 1.31 | 8.0, its whole budget | 0.8 |

A count of standard errors is wrong when few tries are answered. The guard for that, at least 60 answers, only thinned the mistakes.

## Options for stopping

Seconds to refuse, as the median and the 99th percentile of 1,000 runs, with a memory of 1.31 floors:

| Live, in floors | db8106c | Cumulative sums alone (8c035fa) | **Chernoff's bound, and one sum** |
|---|---|---|---|
| 0.125 | 5, 5.3 | 7.5, 8 | 4.8, 5.5 |
| 0.69, an even split | 7, 8.5 | 10.8, 13 | 8.5, 10.3 |
| 0.87 | 9.3, 13 | 16, 24 | 10.8, 14.8 |
| 0.95 | 14.5, 42 | 29, 63 | 14.5, 31 |
| 0.99 | 57, 367 | 116, 515 | 30, 101 |

The sum is the argument. It stops a node whose draws have had 48 fewer answers than the floor would bring, so it bounds the attackers' share over any span, whatever the memory holds.
But it takes no less time for a deep cut than 48 answers do. The bound is quick, and is the same formula that makes the proof, so both stay.

The sum counts draws only. Surveys come when a node is in doubt, and a cut that let them through would otherwise keep it serving.

The price is in a memory that is mostly dead. With 7.5 floors in it, a cut to 0.75 is noticed in under 20 s, where it took under 12.5. The old speed came from being wrong often.

## When to survey

Extra tries a second at 1.09, with a memory of 1.44 floors. The rows differ in the size of a survey too.

| A node that serves surveys when | | |
|---|---|---|
| The latest 5 s of settled tries are under the floor | 5.7 | |
| And the sum is over 6 | 1.4 | At 5 draws a second, or among ghosts, 11 of 300 random lives refused late |
| The latest 3 s are under 15/16 of it | 3.9 to 7.4 | The store ran dry, so 4 of 400 refused late |
| **Neither the settled nor the open tries of 3 s meet it** | 1.9 | The first survey's answers end a false doubt. 1 of 200 refused late, at 5 draws a second on a slow link |

The same test, reversed, starts a survey at a node that lacks its proof. So the bursts at each 3% of growth went, and so did the watch on prompt answers.

## Two faults that the new floor uncovered

**Cuts timed to each new view.** A view is drawn at three times the usual pace, and was proved by its first seconds. With 15% of the network hidden, and the rest cut off whenever the node began to serve,
attackers got a mean of 15.2%. A node that has served before now proves all 7 s of its view, and they get 12.2%. A heal takes 3 s longer; a first start does not.

**A slow and lossy link.** A request stays open for 5.5 s while most replies are late, but the meter gave up at 4. Under two thirds the late answers did not matter. Now the meter waits 6 s on such a link.

## The sweep

Each run has 600 simulated nodes and 60 newcomers, with attackers in 10.1% of the prefixes and no flood. A split lasts 6.5 minutes, and every node is on one of its sides: with replacements, about 7,900 in all.
The depth is the share of the honest prefixes that the larger side loses, so its floor lies at 22%. No promise broke in any run.

| Depth | 14% | 17% | 19% | 20.5% | 22% | 23.5% | 25% | 28% | 33% | 36% |
|---|---|---|---|---|---|---|---|---|---|---|
| Worst window | 13.2% | 13.5% | 13.8% | 13.9% | **14.0%** | 13.2% | 12.8% | 12.7% | 12.5% | 12.4% |
| Nodes that refused, of about 788 on both sides | 90 | 98 | 183 | 347 | 683 | 635 | 598 | 596 | 594 | 595 |

From 23.5% on, nodes refuse too soon to fill a window. A slow eclipse of 115 nodes gave 13.4%. A split of 17%, with an even one on top for 5 s in every 18, gave 13.0%.

## Smaller decisions

- The wait for a growing memory went from 8 s to 4. Without any wait, first views under a stale floor were up to 21% hostile.
- The usual size takes the mean of each span from the recent tries, not the least of a lagging estimate, so the correction for that lag went. The first look is 50 s, not 45.
- A changed floor forgets the usual size but not the time served. Otherwise every node would judge by its first minute just after a new file, and a short visit would halt them all.
- The cap on an AS stays at 2% of the network, which is now 2.5% of the floor.

## Wrong guesses

- That a sum alone would be quick enough, since it is optimal for one depth of cut.
- That surveys could go altogether. The promise does not need them, but a refusal within 20 s does.
- That tries which have settled say enough about a new view. At 4.5 s they were its first half second, and a flickering link drew 21.5%.
