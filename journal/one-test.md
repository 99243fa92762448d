# One test for every verdict

It supersedes the rules of [the proof near the line](proof-near-the-line.md), [the budget](one-budget.md) and [the hearings](full-routers.md).

## The problem

**A wrong answer.** In the histories (seed 902103) a node that had seen 118 prefixes served at 79, which is 67%. In the simulator (5c889920, seed 48002) a restart served for 15 s at 67.9%. We suspected the counted size, and were wrong. Both traces showed a right size, and a proof of 1,450 or 860 lucky tries:

- A proof ruled out only 15/16 of the line. That is 65.2% of the network, which is under the truth in both cases.
- A debt was to cover the gap. But tries that lay two standard errors under 65.2% cleared it, which luck did 13 times among nine nodes in 150 s. And a node that has restarted has almost none.

**A stack.** The gate had three tests for a stop, three running sums, `wary`, `falling`, `startedInVain` and the debt. Each was tuned to a mark, and none named the depth that it protected. It noticed a cut of a third in 13 s, and in over 20 at a pressed node.

## The rule

No number of tries tells a reach just over a mark from one just under it. So tries are tested against the depths that we promise: no start under 68%, no stop at 74.5%, no pressing at 86.4%.

> A run of the latest tries shows on which side of a mark the node is, if it lies on that side and rules out the promised depth on the other. A shortfall must also be a change from what the node was used to. The draws for seats may never lack more than the allowance.

| Part | What it replaces | What it gains by itself |
|---|---|---|
| A proof rules out 68%, at one in 10⁹ tries | 15/16 of the line, and the clearing of debts | No start in 2,500 modelled nodes that sat at 67.9% for 3 minutes. At 3×10⁷ one of 120 started |
| Tries in laps count for more, by their smaller variance | | With the next but one, a return among 2,000 prefixes takes 15 s for 30 |
| A shortfall is a change from the tries before it, at one in 10¹⁰ | `falling`, and the two other tests | A node at 25% lost notices 34% in 10 s for 23. One at 28.8% is held to its own count, so chance seldom stops it |
| Hope goes by the tries since a rise | A window of 15 s | It begins 9 s after a return, for 14 |
| Only draws for seats are in the account | A third sum, and forgiving late answers | Soundings can't mask a cut |
| Soundings are as many as would settle the rarest open run, in steps of eight times | Urgency, a second of suspicion, and a test for foretold stops | A cut of half takes 124 packets a second in its busiest 10 s, for 239. The steps alone take 149 to 124, and cost 0.25 s at 34% |
| After a spell of under a minute, a fall under 75% stops a node for 30 s | `wary`, `afterCut`, `startedInVain` | Timed shallow cuts get 11.0% for 12.6. Among four fifths dead it is 12.6 for 13.0, where 0.8.2 had 10.9 and 11.7 |
| A node owes 72 answers only after a stop at 68% or more | The debt | 33% lost to 28% takes 30 s for 76 |
| Seats from before a short cut stay | | See [below](#a-link-that-comes-and-goes) |

Two of those are still exceptions, the probation and what is owed. Both guard against short spells, which no test of the present tries can see.

## Figures

These are of one real core among 2,000 modelled prefixes with crowds, in seconds, as median (slowest) of 12 to 24 nodes.

| From, to | 0.8.2 | fe5d76aa | Now |
|---|---|---|---|
| Whole, 34% lost | 9.5 (12.8) | 13.0 (16.0) | 9.0 (**21.3**) |
| Whole, 40% | 8.5 (10.5) | 8.8 (10.3) | 7.5 (8.8) |
| Whole, half | 7.5 (8.8) | 7.8 (9.3) | 6.3 (7.0) |
| Whole, 90% | 5.0 (5.8) | 5.0 (5.8) | 5.0 (5.8) |
| 24%, 34% | 6.5 (9.3) | 28.5 (35.5) | 6.5 (8.5) |
| 24%, 40% | 5.0 (5.5) | 12.0 (14.0) | **5.3** (5.8) |
| Whole, 34%, among 12,000 | 10.3 (12.0) | | 8.5 (12.0) |
| 24%, 34%, among 12,000 | 7.5 (11.0) | | **7.8** (9.8) |
| Half, 28%: the return | | 19.5 (23.0) | 16.3 (28.5) |
| The same among 12,000 | | 24 (35) | 20.5 (**54.3**) |
| 33%, 28% | | 76 (over 90) | 23 (55) |

The last column is of fresh seeds. A return has a longer tail than it had, since its proof is stricter. With 28.8% lost, a tester measured medians of 46 s among 2,000 and 70 s among 12,000. **In the simulator only 21% of 12,000 served 50 s after a split of 20 s** (57e43cc9), where the limit is 45 s and the former gate had 92% after 35. That was not traced or repeated. False chokes, which were mended afterwards, and the stricter proof are the suspects.

**On a core that has half of the CPU that it needs, a cut of half is noticed after up to 29 s,** where 0.8.2 took 16. Late answers call the soundings off there, and a stop takes twice the tries that 0.8.2's did. That was [mended later](bugs/closed/starved-node-notices-late.md).

A sudden loss stopped 0, 4 and 20 of 2,000 modelled gates among 10,000 prefixes in its first minute, at 25.8, 28 and 28.8% lost.

### What can't be had

A try says 0.018 nats of whether 66% or 74.5% answer. To stop one node in a million at a quarter takes 13.8, and so about 780 tries, on average and by any rule (Wald). 0.8.2 told 66% from 76% at shorter odds, and made more. A try takes 4 s to settle, and a cut 2 s to suspect, so 9 s leave 3 s for all of them.

These are three real daemons among 12,000 modelled prefixes, as in [the earlier runs](one-budget.md#cpu), on a busy machine. Each figure is the busiest 10 s over the steady CPU:

| | Cut of half | Cut of 34% | Halt | Heal |
|---|---|---|---|---|
| fe5d76aa | 1.7 | Not timed | 1.3 | 2.8 to 4.3 |
| 970cfc43 | 1.3 to 2.1 | 2.3 to 3.7 | 1.1 to 1.3 | 3.3 to 4.0 |
| With soundings in steps | 1.3 to 1.8 | **2.1 to 2.7** | 0.8 to 1.3 | **2.7 to 4.0** |

The limit was 2. A sounding and the one that comes in return cost about 77 µs, so the steady CPU of 10 s pays for 560, and 780 make 2.4. Fairness wins. Soundings by ping would be cheaper, but hosts that answer only those would hide a cut. That was not built.

A heal took 3.0 to 4.4 s. Twenty independent rounds take 400 seats, and a client takes them in 5 s. The steady 10 s have 200 draws, so such a heal costs twice that even if it draws nothing else, and CPU followed the challenges closely. To put off the next draws would give about 3, by arithmetic. On a full host both bursts shrink with the spare CPU, soundings to a quarter.

## A link that comes and goes

A link that is down for 4 s stops its node just as it returns. The node then drew a whole view. It now keeps the seats that it drew before the shortfall, if those draws counted 88% or more, and so needs only some 60 answers. These are the percent of rounds served by six modelled nodes, with the link down for 4 s in every 20:

| A third of the peers are further by | 0 | 0.75 s | 1.5 s |
|---|---|---|---|
| A whole view | 76 to 85 | 74 to 88 | 66 to 89 |
| Kept seats | 92 to 94 | 89 to 93 | 85 to 90 |

In the simulator five of 120 nodes with a third of their peers far served 82%, before a node that is pressed a moment before it stops kept its seats too. **On 100 real daemons a tester measured 54% with that code,** among other cuts and pauses. With the final code five of 120 real daemons served 88%, in one run (seed 93001).

It has a price. Total cuts that are timed to each start get 11.4% of a whole network's samples, for 10.0 to 10.6, since the spells are more. Keeping seats at any count over the floor was worse: the kept slots left too few for a proof at 85%, and such cuts got 12.8% for 12.4.

## Full routers

A cut makes no answer late, and a full table or link does, since some repeats get through. So the hearings, their witnesses and the tallies of prompt answers are gone. These are the percent served with attackers silent for a part of every 3 minutes, by 6 to 18 nodes:

| | 4,096 entries, 14% lost | 17% lost | Silent for 90 s | 1,100 entries | 45 packets a second |
|---|---|---|---|---|---|
| Hearings | 82 | 76 | 55 | 64 | 72 |
| Late answers, and no reuse of sounded prefixes (621e971b) | 71 | 60 | 50 | 66 | 68 |
| The same, with slow first views (3bc2361e) | 71 | 68 | 50 | 63 | 41 |
| With the reuse, by the exchange's share of repeats (70f98fa3) | 81 | 76 | 55 | 68 | 68 |
| By the gate's own tallies (6ed501b9) | 81 | 79 | 56 | 64 | 73 |
| With fewer soundings to reuse (c5c71a20) | 79 | 79 | 55 | 69 | 52 |
| **And slow draws once those are used up, and a link's speed learned over minutes** | 83 | 79 | 58 | 76 | 74 |

A full table passes only as many new flows as the usual draws need, so no first view fits unless its flows are open. That is why `sounded.go` stays. The exchange's share leaves out extra draws, so it showed a full router 5 s late, or never.

In a split, attackers who answer late are over a fifth of the answers. So 5 of 340 simulated nodes choked there, and such a node stops at its floor for an hour. That may be why 11% of 2,000 stopped at a later fall to 72%, which was not traced. A choke is now taken back if the slow tries after it count under 60% too, and the late share must be a fifth over the node's usual one. Real peers rest, so that may hide more full routers than the model's do.

What the hearings did better: a pressed node whose link is down for a few seconds now takes that for a full one, and waits 35 s. And a node with over two fifths of slow answers never notices its router. No real router was tried.

## A size and its range

The line under an outgrown floor was a size plus four errors and 1%, or 3% if it was saved or stated, but only as far as it exceeded the floor's. A second size, which was neither saved nor stated, covered the first minutes. So a restart in those, among many dead, could go by 6% too little.

A node now keeps the low end of its count, so that luck does not raise it for good, and with it how far the high end lies above. It goes by the high end less 1.5%, or the mean if that is more, and saves and states that. A surer count of the same network narrows the range. Among 60% dead, one young node in 160 goes by 15% too much, and then has no depth under its floor. The memory has format 9.

## Wrong guesses, and what lost

- **A Bayesian filter over the reach** would give the estimate, the hope and the verdict from one posterior. We did not build it: it bounds no harm, so the account would stay, and it needs a grid that follows a growing memory.
- **To credit a whole proof with its laps** (60c8ffd7) was a wrong answer, which a test of the cause caught: 23 of 1,500 small networks started at 67.9%. Hasty draws are independent, and luck in those is what raises hope.
- **The floor as the line of any node just after a cut** (970cfc43) stopped 17% of the nodes in a loss that followed a slow launch, and failed 2 of 300 histories at 79.5%.
- **Owed answers as a part of the proof's run** (728e76f6) took over 180 s, since a minute's budget holds too few.
- **A rise as the rarest run against the tries before it** always chose the longest, since few tries are then before it. A return took 40 s.
- **Short steps while in doubt** gained half a second in deep cuts and none in shallow ones, and kept a thin link full.
- **Long odds against 74.5% for every run** (b3534386's parent) took 137 tries for a cut of half, which a slow link without soundings made in 15.25 s.

## Repeating this

```sh
go test ./internal/node/protocol/core -v -run LapsTimes -laps 24 -laps.sizes 2000 -laps.depths 24 -laps.kinds stop34,stop40,then34
go test ./internal/node/protocol/reach -run NoHistoryMakes -history-seed 910000 -histories 300
```

The histories held on the fresh seeds 902100 to 902299 and 910000 to 910149. Their judge now allows no start under 68%, and between that and 70% only one spell, which is pressed. A history takes 1.2 s, where it took 4.5. Its nodes now rest as real ones do, and a tally has four fields, which the compiler keeps in registers.

## A choke that was the dead's

Drawing slowly while a router may be full (fe5cda3e) made a node refuse for 23 s after a great crowd had left, where its test allows 20. The hosts that still answered were those asked later, so their answers seemed late, and the node took that for a full link. A fresh start now forgets the choke, and it refuses for 14 s. Nobody else has tried that on daemons.
