# Draws by need at the full size, and behind routers

[Draws that follow need](draws-by-need.md) left three faults. 50,000 nodes halted in a loss of 26%, which the sweep served whole. A node behind a small router served less than it had without the mechanism. And starts in a loss were slow.

Unless it says otherwise, a figure here is from the sweep's model: one real core among 12,000 played prefixes.

## The halt

We had guessed that the count was a point too low. The run's summary refuted that. Attackers got 13.65% where 13.52% was due, so the count was 0.7 points low, and still over 73%. By arithmetic a node then stops about once in 25 minutes, and those that started again did last. Yet four fifths of all stopped within the same 10 s. So the cause lay in the first half minute.

The model had one host in each prefix. With the lab's crowds it halted too. These are the nodes that stopped in the first minute, of 18:

| Lost | One host a prefix | With poor links | With crowds | With both |
|---|---|---|---|---|
| 25% | 1 | 0 | 4 | 3 |
| 26% | 0 | 2 | 11 | 13 |

Extra draws get what the other challenges leave of [the room](dealing-by-demand.md#one-room). A lost prefix takes four challenges for each remembered host, and a large memory keeps the lost for minutes. So a node sent 350 challenges a second, all that could be answered were, and it got 30 of the 80 samples that it wanted. It was then held to 77.6%, and stopped.

| Option | Verdict |
|---|---|
| An answer earns room for the silent challenges too | Not built. It takes another average, and changes what thin links get for mere demand |
| **Draws for need ignore the room** | 5d2b721b. A pressed node must refuse without them, so it has nothing to lose. Votes that lack room still stop them |

| | Before | After |
|---|---|---|
| Requests served in 2 minutes by 48 nodes, at 25% | 89.5% | 100% |
| At 26% | 66.1% | 100%, and 98.2% on other seeds |
| At 26.5% | 55.6% | 96.9%, and 98.1% |
| 5,000 simulated nodes in 1,500 prefixes, under a tenfold flood: those that refuse within a minute of losing 26% | 2,807 of 3,821. It halts at 125 s, as the large run did | 64 of 3,822 |
| Four users, one of them fast: nodes that stop at 25% and at 25.5% | 1 of 40, and 4 of 20 | None of 40, twice |

That simulation takes three minutes on six cores. The earlier small ones had under 1.5 nodes in a prefix.

## Routers

A full table takes a new flow only when an old one expires, which is at the node's usual rate. That would just do for serving. But a start needs more: a hasty first view, the audits of a crawl, and soundings at the first drops. So the node hoped, filled the table and failed, again and again, until the extra flows had expired.

Attackers are silent for a part of every 3 minutes, with 14% lost, behind 4,096 entries that last 120 s. These are the requests served in 9 minutes, as means of 12 or 18 nodes. Only the last design was committed.

| Design | Silent for 45 s | For 20 s |
|---|---|---|
| No draws by need | 79 | 94 |
| Draws by need | 45 | 63 |
| A. After a pressed stop, no saved tries to hasten with | 51 | 69 |
| B. No more tries for a low estimate than the hope itself implies | 51 | 66 |
| A and B | 52 | 79 |
| B, and a debt of 300 tries | 59 | 83 |
| A, B and C: after such a stop, no more draws by need | 69 | 83 |
| B and R: after it, draw with the soundings' seeds | 55 | 97 |
| A, B and R | 70 | 90 |
| **All four** (a1ef99ba) | 82 | 95 |

R mends the first silence, and C the later ones, for which too few soundings are left. Without A the whole loses up to 3 points. B gains nothing here, and 10 points behind 1,100 entries of 30 s.

C would cost a sound node dearly after every cut of 30%. So A, C and R apply only to a node that has *choked*: it had drawn more for 4 s, and then counted under 55%. A full table gives 25 to 50%, and silent attackers in a loss of a quarter give 65%. Judged by the tries that stopped it, the odd node choked for the latter too.

**Is R fair?** A sounding is a uniform draw that has given no sample, and all are used whether or not they were answered. So the view has the usual mean and variance. Attackers know how many soundings were theirs, and could choke a node only when those were many. That is a choice between two fair views, which any cut gives them, and it at most doubles the odds of one window. Whoever sees the node's packets also learns up to 1,024 of its draws, up to 100 s ahead. Reusing the extra draws too would free more entries, but those have given samples: a thousand would add about 8% to a window's variance.

We then tried 13 routers on fresh seeds, with tables that had been in use before the first silence. Each figure is the mean and the worst of 18 nodes.

| Entries; timeout | Lost; silence | dc743fb | Now |
|---|---|---|---|
| 4,096; 120 s | 14%; 45 s | 78.5; 75 | 82.5; 78 |
| 4,096; 120 s | 14%; 20 s | 93.7; 92 | 94.2; **74** |
| 4,096; 120 s | 17%; 45 s | 75.8; 72 | **74.2; 61** |
| 3,400; 120 s | 12%; 45 s | 50.6; 36 | 57.7; 42 |
| 4,500; 120 s | 16%; 30 s | 85.6; 83 | 86.9; 85 |
| 5,000; 120 s | 15%; 60 s | 68.5; 66 | 73.1; 65 |
| 6,000; 120 s | 13%; 80 s | 60.0; 58 | 93.9; 71 |
| 8,192; 120 s | 14%; 90 s | 53.0; 51 | 100; 100 |
| 4,096; 180 s | 12%; 45 s | 15.6; 11 | 22.7; 13 |
| 3,000; 60 s | 15%; 30 s | 86.2; 85 | 88.6; 87 |
| 1,100; 30 s | 14%; 45 s | 51.6; 34 | **45.1; 29** |
| 1,400; 30 s | 14%; 45 s | 78.2; 76 | 79.3; 77 |
| 2,048; 30 s | 14%; 45 s | 78.5; 75 | 82.2; 80 |

So it is as good on average, and not at every node. One whose table fills slowly may not see that it has choked. The modelled router is closed: a forwarded one also fills with the others' extra draws, which nothing here helps.

The price is paid by a pressed node whose link is down for a few seconds, or whose loss deepens to 45%. That looks like choking. It refuses for 5 minutes, or until the floor is met, and for an hour a new loss stops it for as long. [The second reading](#a-second-reading) ended that.

## Starts

Among a quarter of dead prefixes, 74% takes about 4,000 tries to prove, and a node made 25 a second. It now makes 120 while its count is close, for the first 45 s in which it may start under the floor.

| | Before | After |
|---|---|---|
| The simulation above, at 25%: starts that take over 60 s | 56 of 127 | 10 of 155 |
| Their median | 57 s | 45 s |
| A restart with a good disk at 25.8%: median; nine in ten | 83; 170 s | 43; 68 s |
| Restarts at 27.3% that serve within 5 minutes, of 60 | 2 to 4 | 11 |
| At 28% | 0 to 3 | 2 |

More tries also let luck prove a network that is just too small: at first 24 of those 60 served. So a proof must now lie 2.5 standard errors over the need as well. With 1.5 it was 22. A node that starts at 27.3% has the margin of the survivors, who all serve there for a while.

A node that has stopped does not hasten, for the same reason. After attackers have halted it by 10 s more of silence, it takes a median of 20 s at 23%, and 2 minutes at 25.8%.

## What did not change

- **The halt among 125 nodes is right.** A floor of 90 stands for 112.5 prefixes. Taking it for 112 (e49ef042) served 99.2 to 100% of the rounds on three seeds, for 69 to 80%. But the attackers' tenth is rounded up too, to 12, and on two seeds a node drew 15.1%. With 135 nodes nothing is rounded, and 96 to 99% are served.
- **27%** is still where the sum has no drift, and churn takes another 0.7 points.
- **A cut of 30%** takes a median of 21 s to notice among 4,000 prefixes, and up to 35. Starved draws had made that 18 s. Four times the soundings at a shortfall of 32 gave 19 and 26 s. That still misses 20 s, and would double the peak of packets in a loss that can be borne, so it was not committed. Among 100 prefixes it takes 13 s, and at most 18 in 200 runs.
- **A first view that waits for a fast caller** adds 4.5 s to a start: 15.5 s at 20 rounds a second, for 11 at four.

## A second reading

### What broke

A link that was down for 6 s in a loss cost its node 5 minutes, so a common fault paid for a rare router. And a node that had stopped did not hasten for its proof.

The routers gain little from that wait. Their gain is from sitting out the *next* loss. The first two columns are seconds from a fault's end until the node serves, at a loss of 25%, as means of 6 to 24 nodes. The others are the requests served behind 4,096 entries of 120 s, as above, by 12.

| Design | Link down for 6 s | Silent for 15 s | 14% lost; silent for 45 s | 17%; 45 s | 14%; 90 s |
|---|---|---|---|---|---|
| No draws by need | | | 79 | 76 | 53 |
| All four, as above | 302 | 46 | 81 | 75 | 56 |
| Only B, so that nothing is inferred | | | 44 | | |
| No wait after choking | 88 | 45 | 82 | 72 | 55 |
| No wait, no R, and a new loss is sat out for 45 s | | | 67 | | |
| No wait, and a stopped node hastens | | | 79 | 70 | 50 |
| The same, and a new loss is sat out for 45 s | 55 | 21 | 80 | 69 | 46 |
| The same, for 20 s | | | 70 | 59 | 47 |
| Every stop waits 20 s, and then hastens | 34 | 24 | 81 | 71 | 50 |
| **Only choking waits 20 s** (2e09ca0b) | 34, and 42 on other seeds | 22 | 81 | 71 | 50 |
| It waits 30 s | 48 | 22 | 81 | 73 | 50 |

Only that one was committed. A start under the floor now also clears the suspicion, since its many draws have come through. [Some proofs still take minutes](bugs/open/slow-proof-in-a-loss.md).

The small routers pay up to 9 points for it. Against no draws by need, three of six cases are better, by 2 to 15 points, one is level, and the two above are worse. So **not every node behind a router serves as much as it did.** [A later design](full-routers.md) replaced A, C and the wait.

### What held

**Starts have the survivors' margin.** Each row has 30 nodes of each kind for 12 minutes, among 4,000 prefixes. These are the least margins of full windows, and of those that were a quarter filled.

| Lost | Survivors | Restarts | Newcomers |
|---|---|---|---|
| 20%, without draws by need | 5.73; 3.59 | 5.73; 3.06 | |
| 20.3%, likewise | 5.55; 3.11 | 5.55; 3.00 | |
| 20.7%, likewise | None; 2.94 | None; 2.77 | |
| 26.5% | 6.11; 3.48 | 6.01; 2.94 | 6.07; 3.04 |
| 27% | 5.69; 2.90 | 5.55; 2.66 | 5.68; 2.77 |
| 27.3% | 5.44; 2.77 | None; 2.72 | None; 2.69 |
| 27.7% | None; 2.59 | None | None |

At 27.3%, 21 of those 60 starts served, but only 3% of all their requests. No window passed 14.8% with draws by need. Without them, one restart at 20.7% drew 15.1% in a window that was under half filled. Few samples have little margin under either rule.

**The soundings' seeds give attackers nothing.** These are the hostile seats of the first 15 s after choking, among 150 nodes. With those seeds, 96% of the seats had been asked before.

| Before the node chokes, attackers | With those seeds | With fresh ones |
|---|---|---|
| Answer | 11.87% | 11.86% |
| Answer nothing | 11.14% | 11.05% |

Among 700 nodes the standard deviation was 1.31 points, where independent draws give 1.32. An attacker who sees the soundings and times a cut by them was not played.

**Silence chokes nobody at a depth that is served.** After 20 s of it at a loss of 26 or 30%, none of 24 nodes refused in a later loss. At 35%, one of 12 did. None did after cuts of 35 to 50%, nor after a link's fault over the floor.

**Thin links.** Six nodes each had room for 45, 60 or 100 packets a second, in five mixes of a loss of 9 to 18% and silences. They served 90.6% of the time, for 87.9% at dc743fb. The one case that was over a point worse had 45 packets, 15% lost and 45 s of silence: 44% for 49%. Starts with room for 100 or 200 packets were no slower. With 50, two cases were faster and two slower, by up to 15%.

**Launches.** The slowest start took 39.2 s in `closed-routers.toml` (seed 9917), and 41.2 s in `launch-and-heal.toml` (seed 9919).

**A full host.** With every step 150 ms late, a newcomer takes 21 s, for 11. With 3 s of lag and a tenth lost it takes at most 48. But in a loss of a quarter it takes 112 s, and 63 on an idle host, which both miss the goal of a minute.

## 50,000 nodes lose a quarter

`quarter-lost --nodes 50000 --duration 6m45s --seed 327912 --memory 110` kept every promise at fd8ff9a4. The shorter run moves the loss to 50 s, just after the launch. It took 30 minutes on 32 cores, with 88 GB live.

- Survivors served 98.8% of their rounds, but 1,497 of 47,144 served under 95% of theirs.
- **The worst of 33,860 full windows drew 14.7%.** With 24,000 independent samples around 13.4% we would expect about 14.3. That window, from 45 to 345 s, holds the node's first view and the seconds before its draws rose. [That expectation was wrong](margin-in-a-loss.md).
- 1,581 of 6,626 starts in the loss took over 60 s, against 10 of 155 among 1,500 prefixes.

Two earlier tries gave no verdict. With `--memory 68` the collector ran without pause, since a pressed node is over twice as large. The other was stopped for want of time.

## The worst depth on 0.8.1

`worst-depth.toml --nodes 50000 --seed 901153 --memory 98` took about 95 minutes on ten cores, and 88 GiB. Without `--memory`, an earlier try had filled the machine.

Attackers held 13.3% of the prefixes that were left, and got 13.2% of 1.0 billion samples. Of the 20,122 nodes that filled a window, the worst had 14.4%. Verified and independence held. The loss never ends, so Steady and Recovers are not judged.

17,806 of the 46,204 survivors refused at some time, half of them within 18 s. Over the part of the loss that it served, however short, the worst node had 17.4%: that is [the thin window](bugs/open/k2-timed-cuts.md), for which the judge allows. An earlier run at 26.3%, with the seed 411222, had 14.6% in a full window, and over half of its nodes stopped.
