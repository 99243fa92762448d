# One rule for serving

## Problem

A node guessed the network's size from its seeds, its disk and its peers' warnings. Each wrong guess that a test found got a guard, until 84 branches over 28 fields decided
when to serve, and the wrong answers remained. With unmodified daemons at a150881, in 150 prefixes of which 15 were hostile:

| Case | a150881 served |
|---|---|
| Honest seeds out for 2 minutes | 100% hostile, stating reach 1 |
| Started 2 s before a split, on a small side | 88% until the heal |
| A quarter hidden, then 2.5% more a minute | 19% after 15 minutes, never refusing |
| 40 prefixes visit 60 for 30 s | Nothing, for over 10 minutes |
| Attackers in 40% of the prefixes | Nothing, ever |

No guard could close the first: one hostile seed among silent honest ones looks just like the reverse. The size has to come from outside.

## What the guards bought and cost

| Guard | Bought | Cost |
|---|---|---|
| Seed patience, witnesses | An honest seed up to 50 s late | A 53 s start under 8,191 prefixes whenever a seed was dead; nothing at 51 s |
| Jury, former size | Restarts without seeds; some stale disks caught | Four review rounds, and still 100% hostile with a clock set back |
| Warnings, probation | Most newcomers inside a split | Attackers in a fifth of the prefixes could keep every newcomer out |
| Usual size following growth at once, and shrinking 3% a minute | A cut seen without any setting | A visit halted the network, and a slow cut was never seen |

All are gone. What they protected beyond a right floor is a stale one: see the figures for a half and a tenth in [results](earlier-figures.md#a-stale-floor).

## What was built

`internal/reach` holds the rule: a meter, a size and a gate of four phases, in about 500 lines that import nothing of the node but the address families. The rest of the node gives it two booleans, and each can only
make it wait. A test holds the imports to that. The core is wiring over `exchange`, `pool`, `view`, `reach`, `learn` and `presence`.

The protocol's non-test code went from 5,901 lines to about 5,700, not the fifth less that we wanted. Slices, dealing for each client, family floors and announcing from a second address came in the same change.

## The usual size

| Rule | Commit | Result |
|---|---|---|
| The mean of the first 90 s, then a 30-minute average | 5fd7204 | A node born in a 30 s visit stated reach 0.73 for good; 2.4% of all rounds were over 10 points out |
| The least level through a look; the first from 45 to 90 s | e53d1b5 | Visits gone. But a node 70 s old with half a floor served through an even split |
| The same, with a first look from 2 to 47 s | aa10ced | The independent check caught it: a node that serves early knows half the network, and kept that until the second look ended. One served for 290 s with 35% live |
| **The least level over a sliding window**, from 45 s to 48 minutes | | A low start drops out of the window within seconds. The time served is saved with it: when a restart began with the short window, a 90 s visit after a rolling upgrade stopped everyone |
| Fading faster what was seen only briefly | not built | By arithmetic, a 45-minute slow cut of a young node with half a floor ends at 20% hostile. A wrong refusal is the cheaper fault |

A visit that covers a new node's whole first look is still taken for the network. It can't be told from a stale floor.

## The estimate

The verdict comes from a sequential test, and never gave trouble. The *stated* reach did, since it must be within 10 points in every round of a run.

| Estimate | Worst gap at 125 to 1,500 nodes |
|---|---|
| The longest run of tries that agrees with all shorter ones | 0.45: a burst of polls ended the search at a run of 20 |
| The same, clamped to what the shorter runs allow | 0.10, and for a minute after a change it sat 3 standard errors off, which the usual size then kept |
| The newer half of the first run that disagrees | 0.25: half can be 100 tries |
| Never lowering the proof's estimate while a view fills | 0.29 too *high*: the proof is picked for being lucky |
| **The latest 560 tries** | Under 0.10 in the CI scenarios |

A node far under its floor drew 6 times a second, so those 560 tries lagged by a minute. With only its last 10 s, it had 60, and once stated 0.53 for 0.38. A node that is cut off now draws at the usual rate.

At 14,000 nodes about one round in 5,000 is still over 10 points low. They are a newcomer's first, and it does then know only 85 to 90% of the prefixes.

## A slow launch

From when the floor can first be met until a node serves, at 700 nodes on three seeds. The goal was 20 s for the slowest.

| | Median | Slowest |
|---|---|---|
| Polls when the memory has grown by an eighth | 12.4 to 13.1 s | 20.2, 18.9, 20.7 s |
| Pulling holders rather than leads with little news (not kept) | 12.6 to 13.4 s | 20.0, 19.2, 20.6 s |
| Doubts judged on tries a second old | 11.9 to 12.4 s | 20.5, 18.9, 21.0 s |
| **And polls at each 3% of growth** | 10.6 to 11.3 s | 19.5, 19.4, 21.7 s |

The slowest nodes have memories that are a seventh ghosts, and so need more tries. A lower bar would cure that, and would make lucky proofs inside a split ten times as common.

## Wrong guesses

- That tries which are still open could be read first, since they only lower the estimate. With round trips over 1.5 s the shortest run was all open tries, said "too few", and the node never served.
- That pings prove as much as challenges. Hosts that answer only pings then delayed a refusal. A node that serves polls by challenge.
- That a first view is fair if its first wave is. Dead prefixes all failed at 3.5 s, the view was declared full at 3.75 s, and only attackers had answered the second wave: 16% hostile. Second choices are now seated on a schedule too.
- That a proof ends a cut. In an even split of 50,000 nodes two got a lucky one. Their new views did not bear it out, so they served nothing, but for 4 s they said `catching_up`.
- That a slow eclipse at 15.6% was the meter's fault. The scenario had rounded its attackers up to 10.7%. The rule leaves no margin: at the floor, a tenth is exactly 15%.

[serving-rule-check.md](serving-rule-check.md) has what a second reader found.
