# A first view in two seconds

This amends [one-proof.md](one-proof.md) and [slack-in-starts.md](slack-in-starts.md), which called a join of 8 s out of reach. [quick-joins.md](quick-joins.md) has the learning that comes before it. [reading-twice.md](reading-twice.md) has since dropped rule 4, and the audit of rule 5.

## Problem

At 9d205b9b a real daemon among 12,000 prefixes served 12.1 s after a join, 7.6 s after a restart and 7.9 s after a heal. About 7 s of each were the first view: 5 s of draws at 60 a second, each seated 4 s later so that slow honest hosts count. A study's prototype seated them after 1.5 s and drew 140 a second. No attacker had been written against it.

## The limit

| | Seconds |
|---|---|
| An answer from a peer that rests, with a far round trip and the node's own step | 1.5 |
| Seats for a stream's first seven rounds, at 210 draws a second | 0.5 |
| The step whose draws are the [witnesses of a freeze](peers-clocks.md) | 0.25 |
| The step in which the disk is read; or its audit; or noticing a heal at 10 draws a second | 0.25; 1; 1.5 to 2 |

So this design's restart takes 2.5 s, and its heal about 3.75. A restart in 1.5 s would need the whole view in one burst.

## The rule

1. **A node sprints,** at 210 draws a second, if its memory seems to hold 1.1 floors of live prefixes, the network runs, and its host and link are idle. A sprint has a budget of its own, of 3 s.
2. **Winners sit 1.5 s after their draw** while the answers to all the draws up to theirs show 1.1 floors, or after 2.5 s if they show the floor. Otherwise they sit at 4 s, as before.
3. **A slower winner sits when it answers.** To each user its seat is only 1.2 times as likely to be new as those that were drawn with it.
4. **None sits early unless peers state the network's size.**
5. **A disk that is under two minutes old is taken at once,** as a paused node keeps its memory. If its audit then fails, the node starts afresh.

A proof now spans one number, seven eighths of a view's draws. That replaced a count of winners with three corrections, a lead, a wait and a pace for the rest.

## What each part gains

Medians of 24 starts in the core's model among 12,000 prefixes, at 5528ee21, with one part taken out or changed. Peers rest and keep sectors, 2% of the exchanges are lost, and attackers tell every lie. The restart is from an older disk. The variants changed one line each, and are not committed.

| Seconds | Join | Restart | Heal |
|---|---|---|---|
| 7b3a4410, with the first laps | 12.75 | 9.0 | 7.25 |
| **All parts** | **7.0** | **3.5** | **3.75** |
| No early seats | 9.5 | 6.0 | 6.25 |
| No sprint | 11.25 | 8.0 | 6.0 |
| A sprint of 140 a second | 7.75 | 4.25 | 3.75 |
| A sprint of 420 a second | 6.75 | 3.25 | 3.75 |
| Witnesses bar a whole second, as before | 7.0 | 4.0 | 3.75 |
| No bar for witnesses, which is unsafe | 6.75 | 3.25 | 3.75 |
| Draws are kept however the memory grows, as in the study | 7.0 | 3.5 | 3.75 |
| No hurry in learning | 9.0 | 3.5 | 3.75 |

Taking a fresh disk at once took a real daemon's restart from 3.3 to 2.8 s. A fresh disk with two thirds of its hosts dead costs 3 s more than none.

The sweep now ends so abruptly that keeping draws gains nothing, so that part was left out. 420 a second would double the burst for a quarter of a second.

On a fresh seed, `tessellate` with 1,500 nodes (9110) gave these medians and slowest starts:

| Seconds | A later join | A good disk, 8 times | The heal | The launch |
|---|---|---|---|---|
| 0.8.2 | 12.3; 24.1 | 8.4; 9.0 | 6.9; 15.9 | 24.2; 48.4 |
| Now | 6.8; 19.1 | 3.1; 4.1 | 4.4; 15.0 | 24.3; 47.1 |

In a run of 3,000 nodes and only 195 s (9107), later joins took 8.6 s for 13.0, since many came before any size was stated, or during the split. Its launch's 99th percentile was 41.8 s for 38.7.

## The comparison

0.8.2 (9d205b9b) and 6bdac36d took turns on an idle AMD EPYC machine of 32 cores: `starts -daemons 9 -seed 60413 it=bin`, with `bench/build bin` in each checkout. The seed was fresh, and the same in all runs. A run took 159 s. Each figure is of 27 daemons, nine through each way in.

| Median (slowest) seconds, run by run | Prefixes | 0.8.2 | 6bdac36d | Medians' share |
|---|---|---|---|---|
| Join | 24 | 9.03 (9.5), 8.92 (9.6), 9.08 (9.6) | 4.52 (4.8), 4.52 (4.8), 4.52 (4.8) | 0.50 |
| | 600 | 9.09 (9.5), 9.04 (9.5), 9.08 (9.8) | 4.77 (5.0), 4.78 (5.0), 4.77 (5.0) | 0.53 |
| | 12,000 | 12.27 (13.2), 12.27 (13.4), 12.35 (13.7) | 6.06 (6.5), 6.08 (6.8), 6.07 (6.6) | 0.49 |
| Restart | 24 | 7.60 (8.3), 7.62 (8.3), 7.56 (8.3) | 2.77 (2.9), 2.77 (2.8), 2.77 (2.8) | 0.36 |
| | 600 | 7.76 (8.3), 7.56 (8.0), 7.61 (8.0) | 2.77 (2.8), 2.78 (2.8), 2.78 (2.8) | 0.37 |
| | 12,000 | 7.61 (8.3), 7.62 (8.5), 7.80 (8.3) | 2.78 (3.0), 2.78 (3.0), 2.78 (3.1) | 0.36 |
| Heal | 24 | 9.41 (10.4), 9.19 (10.4), 9.25 (10.3) | 4.52 (5.8), 4.58 (6.3), 4.60 (6.2) | 0.50 |
| | 600 | 7.74 (8.4), 7.75 (8.6), 7.69 (8.8) | 4.05 (5.1), 4.02 (5.2), 4.15 (5.1) | 0.52 |
| | 12,000 | 7.89 (8.6), 7.87 (8.7), 7.80 (8.8) | 3.99 (5.0), 3.97 (5.1), 3.91 (4.8) | 0.50 |

The waiter is the client's process or the command. The library has none.

| Median ms of CPU until then: the node's + its waiter's | Prefixes | 0.8.2 | 6bdac36d | Share of the node's |
|---|---|---|---|---|
| Join | 24 | 122+77, 112+67, 106+63 | 58+11, 61+11, 59+11 | 0.53 |
| | 600 | 132+75, 126+69, 119+64 | 67+11, 70+11, 66+10 | 0.53 |
| | 12,000 | 195+92, 188+89, 170+79 | 134+11, 143+12, 138+11 | 0.73 |
| Restart | 24 | 99+55, 103+62, 94+53 | 52+10, 57+11, 57+11 | 0.58 |
| | 600 | 109+56, 114+61, 107+54 | 59+10, 62+11, 65+11 | 0.57 |
| | 12,000 | 118+56, 125+61, 117+53 | 79+11, 80+10, 81+11 | 0.68 |
| Heal | 24 | 71+47, 74+49, 90+57 | 27+1, 24+1, 26+1 | 0.35 |
| | 600 | 72+39, 71+40, 83+47 | 32+1, 29+1, 31+1 | 0.43 |
| | 12,000 | 103+39, 102+41, 131+45 | 42+1, 36+1, 44+1 | 0.41 |

That span is shorter now. Over a fixed 20 s the library among 12,000 prefixes is dearer: a restart took 134, 143 and 142 ms for 115, 123 and 113, and a heal 180, 163 and 166 for 126, 128 and 151.

## Late answers

This is the real trade-off. A node that deals before slow hosts have answered must either leave them short, or favour late seats afterwards. Attackers can pose as late.

| A late seat is | Attackers who answer first, beside 15% of far peers | Attackers who answer last |
|---|---|---|
| New to every user, as in the study | No gain | New seats are dealt first, so about a third of the last rounds of the first pass (arithmetic) |
| Silence | Up to the floor's 12.5%, for a whole view (arithmetic) | No gain |
| As new as those drawn with it (af34628a) | 0.31 to 0.38 points of the first 10 s | No gain |
| **1.2 times as likely to be new** | 0.14 to 0.29 points | At most 12% of any round (arithmetic) |

With a third of the peers 1.4 s away that still left 0.34 points for a restart. Early seats had then needed only the floor, so the first rounds were at its bound. Asking for 1.1 floors at 1.5 s took that to none (10.10% for 10.1, among 700 nodes), and cost a restart under the full attack 0.3 s.

In `TestHasteBuysAttackersNeitherSamplesNorRounds`, attackers who answer at 3 s get 7.7% of the first 10 s. The first 20 rounds then hold 98.6% of the prefixes of independent ones, and otherwise 99.9%.

## What failed

| Tried | What happened |
|---|---|
| Counting every open draw toward the proof's span | Two good seconds and then a cut made a proof (`TestFirstBitOfAViewIsNoProof`). Only the last 1.25 s count unseen |
| Haste whatever peers say (af34628a) | Under a floor and a disk from a network of half the size, first views were 18 to 21% hostile. The old wait had given lists time to show the growth. Stated sizes show it in a second, so haste now needs those. A network's first 90 s, and peers of 0.8, get the old pace |
| Paying for a sprint from the savings | One that brought no proof left 20 draws a second. The slowest heal took 19.8 s for 14.4, and with its own budget 8.8 |
| A sprint in a launch (41ba38a3) | It gained 1.2 s. But 100 voters on two cores peaked at 94% for 72%, and once broke Steady |
| No draws while a drawn view waits (41ba38a3) | **A wrong answer:** only draws notice a freeze, so stale peers were dealt until 6 s after one. We had changed a constant and not run that test again. The node now always makes 20 a second |
| Witnesses from a newcomer's first draws | Those are mostly attackers, who then voided 3 of 40 proofs. The hole was old, and showed since nodes now serve while those witnesses are still kept. They are dropped once the memory fills |
| 24 witnesses of every 250 ms | Up to 100 KB a node. Only a first set needs so many |
| Starting with three quarters of the savings | A fresh disk starts the draws sooner, so a memory that then grew wasted more of them, and one start took over 20 s. A node now starts with them all |
| Counting a hope's burst of draws in the signs that a crowd has left | Its slow and silent draws all end last. In a halt that began a needless renewal or fresh start on 6 seeds of 6, and now on none of 10 |
| No sprint after a choke | A link that returns looks choked for 3 s, and one that flaps served 75% |
| Sprinting until half of the replies are late, not a third | A link of 45 packets a second served 52% for 57% |

## A link that is down for 4 s in every 20

Such a node stops each time, just as its link returns, and needs a whole view. It served as few as 54% of its rounds. Now the stress study's `flapping-links` gives 83% (seed 5), the model 79 to 94% for each of 12 nodes, and 8 real daemons 84%.

With a third of the peers 700 ms away it is only 65 to 78%, and a busy host makes no sprint. Keeping the seats from before a short cut would cure both. That was [built later](one-test.md#a-link-that-comes-and-goes).

## A full host

90 and 120 daemons on one core each ran `tessellate`'s attack with a split (seed 72, at 8112780d). All runs broke Steady in the cut's first seconds, 0.8.2 the most, and none in a start or a heal.

| 90; 120 daemons | Busiest 10 s | Median heal |
|---|---|---|
| 0.8.2 | 81; 95% | 12.1; 11.6 s |
| Without sprints | 85% | 11.8 s |
| With | 87; 100% | 9.6; 10.5 s |

So a busy host gains little, by design. At 150 a core the launch collapsed with sprints and without.

## What it costs

The work comes sooner, and so does the steady cost of serving. Through the library, the first 20 s of a start take 1.1 to 1.4 times the CPU of 0.8.2, which has the release's other changes in it too. A restart makes about 50 handshakes for witnesses alone.

While a drawn view waits, its oldest winners are replaced and its open draws are not. That favours late answers by up to 5 seats of 420, which is less than lateness costs them.
