# Fewer challenges, and what could not be saved

## Problem

At full size a node sends 110 packets a second, of which its draws need 40. We counted challenges by cause, among 10,000 simulated nodes in 2,400 honest prefixes with every lie, from each node's 70th second on (fe9c960).

| Challenges a second | |
|---|---|
| Draws that the first host answers | 20.0 |
| Further hosts of a prefix that answer | 1.1 |
| Dead hosts: 1.15 a second, four times each | 4.6 |
| Contests, two thirds of them in attackers' prefixes | 1.8 |
| Repeats after a loss or a lie | about 0.7 |
| All | 28.0 |

We had blamed liars and crowds. Liars cost 0.3. The dead cost most, and in a cut they cost far more: a silent prefix of four hosts took 16 packets.

## Options for the dead

| Option | Verdict |
|---|---|
| Fewer tries while the node's own link seems clean | Not built. The peer's link may be the lossy one, and attackers, who lose nothing, would take its place |
| Insist only on the host that answered last | Not built. A lossy host would lose seats to its neighbours |
| **No more repeats once another host of the prefix has answered. Without hope of a proof, none once the next host has been asked** | Built. No live prefix gets fewer tries while it can still win a seat in a view that is served |

In that network the challenges went from 28.0 to 26.6 a second. Where three of four remembered hosts are dead, a host gets 1.7 challenges for 2.7, and in a cut 2.0 for 3.8.
The gain grows with the network's age and size, since a dead host stays until it is drawn.

## Contests stay

They are at most 6 a second in attackers' prefixes, and about one for each honest host of a crowd. We found no way to lower that which costs an attacker anything.

- A higher bar for entering thins the contests of honest crowds first. Twenty loud fakes bring more entrants than 2,500 honest hosts do.
- Skipping a contest whose leader has called twice would save most of those against the lab's attackers. A real one would call once.

So `crowd-2500` is as it was: 6 starved on a fresh seed, and none in `one-address`, `next-door` or `neighbours`. A host there is due 16 samples in 2 minutes, which come in about 9 seatings. By arithmetic nobody starves from about 14, and that takes more contests, not fewer.

## Dealing stays

By `perf` on the flooded daemon, dealing is 1.1% of its CPU, and the seatings that a round makes are a third of that. The rest of the review's "dealing and the API" is the API.
Keeping each client's line-up between rounds might halve it, for more state and a second way to be wrong. We did not build it.

## Repeats in a small network

Among 60 prefixes, 20 rounds share 3% more peers than independent ones. A round passes over a seat whose prefix it already has, and deals it within ten rounds. We tried later turns, in 15 minutes of one client each:

| Its turn is put off by | Shared, against chance: 60 prefixes; 160 | At the worst distance |
|---|---|---|
| **Up to half a view** | 1.032; 1.034 | 1.07; 1.08 |
| Up to a view | 1.019; 1.025 | 1.19; 1.17 |
| A view, as if it had been dealt | 1.003; 1.006 | 1.32; 1.69, at 19 rounds |

The excess only moves. Twenty rounds without a repeated prefix take 486 draws there, which is more than the seats can give if each rests for 20 rounds. So the rule stays, since no distance may stand out.

## A policer

A policer of 1,000 packets a second, in bursts of 20, made a node refuse 202 of 240 rounds. A step's answers filled the burst, its challenges were dropped, and their repeats made the next burst longer.

| The driver spaces its packets when | Refusals in 60 s, over 20 or 30 runs |
|---|---|
| Never | 202, in one run |
| Most replies have been late, and for 10 minutes after | 26 to 85, in 18 runs of 20: few replies come, so the sign is slow |
| **A step has repeated 12 challenges, and for 5 s after** | 0: 30 runs with 10 repeats, and 8 with 12 |

The second would also have turned on at every heal, whose first answers all follow a repeat.
