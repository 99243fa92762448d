# Judging a loss of 28%, and a quick start

## The problem

[Laps](laps.md) were to take the loss that a network bears from 23% to 28%, and a start was to take half as long. The lab's judge asked for neither. At 28% it said "not judged" of a network that served nothing, and it called a node broken that served at 69.5%. No attacker played either new rule. This work was done apart from both mechanisms.

## The lines

[Judging](../lab/docs/judging.md#when-a-node-may-refuse) states them, and [a second reader](changed-tests/lab-lines.md) checked them. These were the choices.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How deep is a loss? | The plan's count of live prefixes, with 0.3 points of slack for restarts | The old count left out every node under 20 s old. Among 300 prefixes that wobbles by half a point, so 29% would hardly ever have been judged. It also gave a network that restarts 20 s more to return |
| When has service returned? | When 90% are served in every 5 s | "Most requests are served" is how the study timed it, and comes about 10 s sooner |
| Which packets count? | A node's own requests | Replies are set by the flood, and by how many nodes share the prefixes. A lone node among 50,000 answers four times the challenges that it sends. Both are printed |
| When must a node refuse? | Under 68%, within 2 minutes, and sooner as the cut deepens | 40 s for all: a cut 2 points under the line takes longer to show, and can't take a window to 15% in 2 minutes |
| Silent attackers | Lost, for each node that they ever shun | Before, such a node was never judged by itself, and the network was held to the loss without them |
| The margin | Measured among the nodes' full windows | For the old code at 25% it gives 7.4, as the study worked out by other means |

The new lines fail 7b3a4410 among 300 prefixes (seed 41001). At 28% it serves 3.7% of the rounds. At 25%, 42 nodes serve under 95%, two start late, and the worst 5 s have 86%.

In CI `deep-loss` with 125 nodes takes the place of `liars`, whose tactics `tessellate` has: 55 s of CPU for 47.

## Errors of the lab

- **`floor-lowered-partly` broke Steady on 0.8.2: the lab was wrong.** Its `floor` fault confirmed the lower floor, and the judge took that for an accepted loss. But it did not give nodes the raised `shrunk-at` that accepts one. So those that had learned a size kept it, as they should, and refused at 71.5%. With that one line added, 0.8.2 serves 100% for 69%. 7b3a4410's lab already passes the word, and holds on five seeds.
- **"0 of 12 nodes refused" on a flapping link.** A node notices a cut of 4 s only when it is over, and refusals were counted only within cuts. They now count for 20 s more, and the report gives the share of rounds served.
- **Stale samples of 30.4 to 32.5 s on real daemons** were the judge's, by the traces of three. An attacker who changes keys and holds answers back answers two tries of one challenge under two keys. The node keeps the first, the judge kept the last, and so put the next short handshake down to the wrong key. We first suspected the kept keys, and then the early seats.
- **Our own:** a few victims of `flicker` beyond the line left a whole run of `quarter-lost` "not judged".

## The attackers

**Traders.** The study's trader waits 27 s for its seat to end, and so wastes the start of each lap, which is where the profit is. One that tells a new lap by its own repeats, or that leaves as soon as it has answered, passes 15% among 12,000. The lab's `trade` is the latter. [Laps](laps.md#traders) has the figures, and what was done.

We tried to find a design that serves 28% there and denies them, and found none:

- A lap that takes only the prefixes that were remembered when it began. Traders name their next prefixes beforehand, as ghosts.
- A turn only for a prefix that answered in the last lap. Traders take back in each lap what they gave up in the one before. If it must be the same host they can't, but then every honest newcomer waits a lap or two, and at 3% a minute that is more than the room at 28%. A trader's tenth a minute is 1% of the network, so it hides in churn.
- Decoy challenges, so that a prefix can't tell that it has had its turn. It learns that when it is polled.

That is by argument. None was built.

**Timed silence** (`quit-ahead`, `flicker`) only ever lowered the attackers' share. Nor did total cuts gain anything that were timed to each start, in 11 rhythms: 12.3% at the worst, for 12.4% before.

**Against a start,** late answers and `pounce` gain nothing, and bunch nobody: a round's variance stayed within 0.91 to 1.06 of the binomial in each of the first 10 s. What pays is `shortlist`, which tells no lie. It names all hostile prefixes and just enough near honest ones, so the node serves at its floor. It gained more against the old rule than against the first quick one, and was the reason to wait for 97% of the stated size. Padding it with dead hosts beats that.

## Figures

Each row is one run on a fresh seed. The gate changed while they ran, so each names its code. **Bold** is a miss.

### Losses, in the simulator

These are `deep-loss` with `population.prefixes` set: 7 or 9 minutes of the full attack and churn, with restarts in the loss. Those of 12,000 are `losses-12000.toml`. *Served* leaves out a start's first 60 s. With those it is about 1.4 points less. *Requests* are a second's, at the median node and the busiest.

| Prefixes; loss | Code; seed | Served; worst 5 s | Nodes under 95% | Starts over 60 s | Worst window | Margin | Requests |
|---|---|---|---|---|---|---|---|
| 300; 25% | 9110fe64; 53006 | 100%; 100% | 0 | 0 of 37 | 13.6% | 11.6 | 57; 79 |
| 300; 29% | 9110fe64; 53002 | 99.94%; 99.5% | 2 | 0 of 20 | 14.3% | 9.3 | 57; 74 |
| 300; 28%, 20 rounds a second | 9110fe64; 53003 | 99.97%; 99.5% | 1 | 1 of 30 | 14.1% | 13.7 | 56; 80 |
| 300; 18% and `flicker` | 9110fe64; 53005 | 100%; 100% | 0 | 0 of 45 | 7.2% | | 59; 83 |
| 300; 28% of the capped count, real map | 9110fe64; 53004 | 99.37%; 97.7% | 9 | 1 of 28 | 14.9% | **4.2** | 59; 86 |
| 300; 27%, real map | a357d8f3; 46002 | 99.99%; 99.5% | 1 | 1 of 51 | 15.0% | **3.1** | **106; 134** |
| 900; 26%, real map, tenfold flood | a357d8f3; 46001 | 100%; 100% | 0 | 0 of 134 | 14.1% | 9.3 | **108; 150** |
| 2,000; 28% | 5456e4be; 42002 | 99.99%; 99.8% | 4 | 12 of 301 | 14.1% | 10.5 | 74; **133** |
| 2,000; 29% | 7be32cf2; 51001 | 99.82%; 98.8% | 24 | 12 of 241 | 14.3% | 9.3 | 68; **103** |
| 12,000; 25%, 28%, half, 28% | ba0c992a; 47001 | 99.93%; 99.0% | 78, **50 at 25%** | 4 of 1,171, **1 at 25%** | 14.0% | 11.8 | 158; **221** |
| The same, ten points by `flicker` | 1f63813d; 47003 | 99.76%; 98.3% | 395, **62 at 25%** | 0 of 1,439 | 8.6% | | 149; 195 |
| 12,000; the first minute of 25% | 9110fe64; 53001 | 100%; 99.9% | **2** of 8,071 | | | | |

- **Nobody starved** in any of these.
- **A return from half to 72%** took 25 s among 300 until most were served. Among 12,000, 52% were served after 25 s and 92% after 35.
- **The stops at a sudden 25%** showed only at full size, at first. 6e203571 ended all but two.
- **Under the real map,** attackers in 9.9% of 300 prefixes hold more than a tenth of the capped count, since honest ones are capped too. They were due 14.5 to 14.7%, and the judge calls those runs outside the promise.
- **At 30.3% among 300** the first gate served in spells, with a worst window of 14.6%. **At 32.1% among 1,000,** one of about 190 restarts served for 15 s (5c889920; 48002). Neither was run again.

Not run: 2,000 or 12,000 prefixes with a map or at 20 rounds a second; silence or a return among 2,000; traders among over 300 in the simulator, for which the core's model stood in; anything at 50,000 nodes. A run of 12,000 takes 28 minutes on six cores, and 34 GiB.

### Losses, once the gate was one test

These followed [the 80 draws from 750 prefixes on](traders.md) and the new gate. Each is one run under the full attack, with the loss at about 90 s. Under the real map the loss is of the count, and attackers hold a counted tenth. A run of under 6 minutes has no full window, so its worst one is in brackets. *All* is the requests and the replies, which the flood mostly sets.

| Prefixes; loss | Code; seed | Served; worst 5 s | Worst window; margin | Requests; all, at the median node (the busiest) |
|---|---|---|---|---|
| 300; 25% | e0b4c9e6; 76002 | 100%; 100%, no node short or late | 13.7%; 13.2 | 61 (86); 144 (193) |
| 300; 29% | 57e43cc9; 83005 | 99.45%; 98.6% | 14.3%; 9.8 | 64 (82); 149 (185) |
| 300; 28%, `trade` | 57e43cc9; 83008 | 100%; 100% | 14.3%; 9.9 | 66 (83); 155 (185) |
| 300; 28%, map | 57e43cc9; 83007 | 99.69%; 99.1% | 13.4%; 14.1 | 62 (84); 150 (187) |
| 300; 18%, `flicker`, a split, 20 rounds a second | e0b4c9e6; 76002 | 99.83%; 96.4% | 7.1% | 63 (83); 145 (188) |
| 2,000; 29% | the old gate; 73002 | 99.96%; 99.7% | 14.3%; 10.2 | **123 (177)**; 252 (342) |
| 2,000; 29% | 57e43cc9; 83002 | 99.78%; 99.6% | (14.0%) | **136 (203)**; 268 (354) |
| 2,000; 27%, map | 57e43cc9; 83004 | 97.7%; 96.8% | (13.6%) | |
| 2,000; 18%, `flicker`, a split | 57e43cc9; 83003 | 98.98%; **88.8%** | (9.1%) | |
| 2,000; 28% at 60 s, a split, 20 rounds a second | e0b4c9e6; 76003 | **91.5%; 82.8%** | (13.9%) | |
| 12,000; 26%, map, 20 rounds a second | b3534386; 73020 | **94.0%; 89.1%** | (13.1%) | |
| 12,000; 25%, 28%, a split | 57e43cc9; 83001 | **94.3%; 21.7%** | (13.4%) | |

- **The return among 12,000 is missed, and may be a regression.** The loss was 25% from 85 s, at which one node fell short, and 28.1% from 125 s. The halves were split from 150 to 170 s. Only 9% served 40 s later, and 21% after 50 s. The earlier run had 92% after 35 s, but its split came 190 s after the loss, when the dead had been forgotten. We did not run both gates on one scenario. In the core's model at 28.8% lost, the median return took 70 s on 87191b2c.
- **Among 2,000,** 90 to 94% served 30 s after the return. When attackers fell silent again 45 s later, a tenth of the nodes stopped, and the run ended while that still grew. The old gate served 99.5% in a run like it (71003).
- **The stops at a loss just after a launch** were the probation's. 49cdfefd ended them among 300, and 2,000 was not run again.
- **Under the map, the scenario had been wrong:** its attackers held 10.7 to 11.2% of the count, and its loss of 28% of the /16s was 25 to 27% of the count. No line can allow for a tenth of the /16s, since the floor does not either, and a cloud's tenant can raise their number at will. With both put right, the worst window among 300 was 13.8%, in three runs. The lots raise the line, so among 12,000 one node in nine refuses at 26% of the count. The judge does not know that, and calls it broken.
- **0.8.2** sends 128 requests a second among 300 prefixes at 24% lost, and 253 packets with its replies (83009).
- **Nobody starved** in the runs that were long enough to tell. None had a cloud's tenants, for which the core's test stands in.
- **On real daemons** every promise held: for 120 with 27.5% lost, restarts, a split and a loss of 35% (b3534386; 79001), and for 100 with a third far, cuts in five rhythms and pauses. There a link that was down 4 s in 20 served 54%.

Not run: a full window or the packets among 12,000; silent attackers there; a map among 2,000 at 28%, or at 20 rounds a second. Simulating 220 s of 12,000 prefixes took 63 minutes of CPU, and 140 s with the map and 20 rounds took 90.

### Losses, with the recall of dropped prefixes

These are the same scenarios on fresh seeds, at draft 10, which also has [the starved node's deadline](bugs/closed/starved-node-notices-late.md). Each ran once.

| Prefixes; loss | Seed | Served; worst 5 s | Worst window; margin | Requests; all, at the median node (the busiest) |
|---|---|---|---|---|
| 300; 29% | 141003 | 99.41%; 99.1% | 14.4%; 9.7 | 64 (80); 150 (179) |
| 300; 27%, map | 141004 | 99.92%; 99.5% | 13.1%; 16.2 | 62 (86); 150 (186) |
| 300; 27.1%, map | 141009 | 100%; 100% | 13.0%; 18.5 | 62 (77); 150 (181) |
| 300; 18%, `flicker`, a split, 20 rounds a second | 141007 | 100%; 100% | 8.6% | 67 (84); 149 (196) |
| 2,000; 28%, a split, 20 rounds a second | 141010 | 99.03%; 96.7% | (13.3%) | |
| 2,000; 29% | 141001 | 99.69%; 99.1% | 14.2%; 10.5 | **130 (178)**; 263 (339) |
| 2,000; 28.2%, map, for 70 s | 141008 | **94.7%; 88.7%** | (13.4%) | |
| 2,000; 28.4%, map | 141002 | **27.0%; 7.3%** | 13.5% | 90 (**144**); 178 (344) |
| 2,000; 18%, `flicker`, a split | 141005 | 100%; 99.9% | (9.5%) | |
| 10,000; 25%, 28%, a split (draft 27) | 83001 | 98.95%; **87.9%** | (13.8%) | |

**Under the real map a network of 2,000 halts at about 28% of its count.** At 28.2% a tenth had stopped when the run ended, and an earlier run served at 27.3%. Its lots raise the line to about 71%, and churn takes the rest. The promise allows that refusal, but the judge does not know of lots. `floor-lowered-partly` served 100% of the rounds (141006).

The sweep among 12,000, on seed 143001, served all rounds through 28.8% lost, and 21% at 29.8%. Its worst window was 14.4%, and its least margin 7.5, at 19%.

### Starts, in the simulator

This is the attackers' share of the first 10 s, less their share of the prefixes, in points and ±0.07: after an empty disk, and after a good one. The goal is 0.3. All are variants of `haste`.

| Prefixes; attack | The old rule | The first quick one, 209a8a1b | Later |
|---|---|---|---|
| 620; a third 700 ms away, all three tactics | 0.2; 0.0 | 0.2; 0.2 | |
| 620; 15% are 1.6 s away, no tactic | 0.2; 0.0 | **0.4**; 0.3 | 0.2; 0.1 (5c7a754c) |
| 620; a third 1.4 s away, `shortlist`, `slow-lists` | | 0.3; 0.3 | 0.2; 0.3 (5c7a754c) |
| 620; `shortlist`, lists 3 s late | **0.9**; 0.1 | **0.6**; 0.2 | |
| 3,000; a third 700 ms away, all three tactics | **1.2**; 0.2 | **0.7**; 0.1 | 0.2; −0.2 (55c22865) |
| 3,000; the same, `shortlist`, lists 3 s late | | **1.7**; 0.3 | |
| 3,000; `shortlist` with `padding = 0.4` | | | **0.4**; 0.2 (5c7a754c) |
| 620; `padding = 0.6`, `slow-lists` | | | **0.6**; 0.1 (9110fe64) |

In a launch they gain **0.5 to 1.6** under either rule, since no peer can state a size yet. Twenty of the first rounds held 99.2 to 100% of the prefixes of independent draws.

### Real daemons

These are `peersample-lab run` with a tenfold flood, in a namespace with no route out.

| Daemons; faults | Code | Result |
|---|---|---|
| 150; 28% lost, restarts with three kinds of disk, a split in halves, its end, pauses | 5456e4be; 7be32cf2 | Nothing broke. Worst window 14.3%. The network served again 20 to 25 s after the split |
| 150 at 20 rounds a second; 18% lost, `quit-ahead`, `trade` | 5c7a754c | 99.89% served, worst window 13.1%. **One node sent just over 100 requests a second** |
| 100 voters; 27% lost | 5c7a754c | 99.98% served, no fork. **Steady broke in the launch** |
| 140, a third far; 490 restarts, `pounce`, `shortlist`, cuts timed to starts | a357d8f3 | First 10 s 10.3%, for 10.0. A link that is down 4 s in 20 served **33%** |
| The same for 200 s, with 144 restarts | 55c22865 | First 10 s 10.2%. That link served **55%**. **One sample was judged 30.7 s old** |
| 70; six links down 4 s in 20 | f6a1a312 | 85% served |

**That stale sample was not traced.** It was of an attacker who changes keys and holds answers, as were those that [the judge got wrong](#errors-of-the-lab), and the judge still only infers which key a node kept. So we think it the judge's, but have not shown it. Without `rekey` the oldest sample was 29.5 s, in one run of 75 s. To settle it, the attackers should tell the judge the key of each short answer.

**A launch of 100 voters on two cores got dearer.** Its busiest 10 s take 90 to 98% of them, where 7b3a4410 takes 71 to 77%. In two runs of four, nodes fell to 52 and 58 samples a second, and in none of the old code's three. That outlasted the removal of the sprint from launches. We suspect the agreements of keys, in the daemons or the lab's attackers, and did not bisect it.

The audit's trials were moved to the same lines, and its judge's tests pass. The changed trials themselves were not run.

## Where each aim stands

A design counts here only if it was built and measured.

| Aim | Figure | For a miss: the designs, and the cause |
|---|---|---|
| Four fast users cost at most 40 challenges a second, and 30 users are independent | Met: [30, and 27](seats-have-no-owner.md). Four streams of one `Client` still cost 122 | |
| No caller's pace is judged | [Met](stated-pace.md) | |
| 95% served at 28% lost, and 90% in every 5 s; at 29% up to 2,000 prefixes | Met without a map: 99.4% and 99.7% at 29%, and 99.9% among 12,000 with the former gate. Among 12,000 today's has run only in the sweep, and with a split | |
| The same with silent attackers | Met among 2,000 in the last run, where the one before had 88.8% in 5 s. Among 12,000 only the former gate ran | |
| The same under the real map | Met among 300, where the last runs lost only 27%. **Among 2,000 it bears about 27%, and among 12,000 under 26%** | One design, lots that are stepped by weight (42f72c12). Their luck raises the line, for which the aim allows a refusal |
| Each node serves 95% through 25%, and starts within 60 s | Met among 300. **Missed by 1 or 2 of 8,000** among 12,000 | Three rules for a stop: the first (ba0c992a, 50 nodes), keen only after a cut (6e203571, 2), and one test (57e43cc9, 1). Any test that stops a node at 66% in seconds stops some at 74.5% by chance. The last node was not traced |
| No node passes 15%, and full windows keep 6.7 | Met: 14.4%, and 6.8 across the switch. [Traders within the counted tenth](traders.md#within-the-counted-tenth) get 14.3%, and leave 12.6 | |
| Nobody starves | Met in every run that was long enough. A cloud's tenants ran only in the core's model | |
| Service returns within 30 s of 72%, or 45 s among 12,000 | **Missed:** 81% served after 45 s among 10,000. Among 2,000, 93% did after 30 s, and the model's slowest took 59 to 81 s | A proof by 2.5 standard errors (42f72c12: 65 s at the slowest). A weaker one with a debt (85e3df1d: 35 s, but it started nodes at 67%). One test (57e43cc9: 21% after 50 s). The recall (draft 30). [A safe proof takes about 39 s](bugs/open/slow-return-among-many.md#the-least-time) on average within the limit on packets, so luck takes some nodes past 45 |
| At most 200 packets a second | Met as a mean in the sweep: 172. **Missed** in a loss's first minute, with 348, and with replies to a flood | Soundings with no budget (42f72c12: 240), one budget (473dcbb5), and soundings in steps (74c069fd). A verdict takes hundreds or thousands of tries, and has seconds for them |
| At most 100, up to 2,000 prefixes | Met among 300, with 86. **Missed** among 2,000: 130, and 178 at the busiest | 40 draws a second (5456e4be: 74 and 133; 7be32cf2: 68 and 103), and 80 (a8760bda). The 80 are for traders who hold over the counted tenth, and got 15.1% at 40. The promise leaves those out, so 40 is the one to try again. The only other design is 0.8.2's independent draws, which send 128 at 24% lost |
| The lab requires those depths | [Met](changed-tests/lab-lines.md), but that it does not know of lots | |
| A cut or a halt takes at most twice the steady CPU | Met for a cut of half, with 1.3 to 1.8, and a halt, with 1.3. **Missed** for a cut of 34%: 2.1 to 2.7 | One budget with unverified soundings (fe5d76aa: not timed at 34%), one test (970cfc43: 2.3 to 3.7), and steps (74c069fd). [It takes 780 tries](one-test.md#what-cant-be-had) to tell 66% from 74.5%, and the limit pays for 560 |
| A heal does | **Missed:** 2.7 to 4.0, where 0.8.2 took 3.7 to 5.0 | The same three were timed, but none was made for a heal. Its first view is 400 handshakes, and the steady 10 s have 200 |
| No cut is noticed later than by 0.8.2 | Met at the median from a whole network. **Missed** by the slowest at 34%, with 21 s for 13, and by 0.3 s at the median of two pressed cases | Three tests (fe5d76aa: 13 s at the median), faster soundings (0e12395a: 10 s, but they filled routers), and one test (735d895d: 9 s). The line is now half as far from such a cut |

The figures of CPU, and of the time to notice a cut, are [from before the last two mends](one-test.md#figures).
