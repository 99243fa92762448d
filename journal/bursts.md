# Many daemons on few cores

## Problem

One core carried 145 samplers, but six carried only 500, and 32 not 3,000. They broke while half idle: in the cold start, a split's first seconds and the heal.

We read each core's load, and each kind of process's CPU time and wait in the run queue, once a second. We also read 16 daemons' counters. The runs are `tessellate` on four cores, most of them cut to 165 s with a split from 75 to 120 s. The machine's speed varied by a third, and the product changed between runs, so only pairs compare.

## The bursts are real

At 150 a core a daemon takes 2 to 3 ms a second, and the cores are half idle. In a start or a heal it draws three times as fast, all do so at once, and each would take about 8. A third of that is checking signatures. For 5 to 12 s every daemon is then runnable, and waits about a second for each turn. Those that already serve lose rounds. A split's first seconds reach 80 to 98%, and broke nothing here.

## Two loops kept the cores full

At 200 a core the overload outlasted the run, 45 s after the heal.

1. **The lab's.** Its one process is every node's client, and needs a tenth of each core. At nice 10, 200 runnable nodes left it half of that. Its clients missed rounds and said so, for which the nodes drew more. Its taps overflowed, which the nodes took for loss. Nodes now stand back further the more of them share a core. That takes priority from them, and changes no limit. The gain is the harness's.
2. **The product's.** A resting peer answers within 750 ms and a round trip, and a challenge is repeated after a second. So any wait for a core had many challenges repeated and answered twice: 60 a second for 26 draws, where 29 are usual. A node that has itself waited 100 ms now skips the first repeat, as on a slow link (ac44e936).

| 800 nodes, seed 77003 | Slow nodes | Rounds that clients missed | After the heal the cores are full for |
|---|---|---|---|
| Neither | 822, and 26 refused | | The rest of the run |
| A slower start only (see below) | 799 | 66,054 | The rest of the run |
| The lab's priorities only | 743 | 329 | The rest of the run |
| Those, and a slower start | 555 | 112 | 33 s |
| Those, and the skipped repeat | 60 | 332 | 11 s |

A compiler ran on the same cores during a part of the first row's split.

## A slower start

A node that has waited 100 ms draws its first view at half the pace. We first took it out again: with a heal at 190 a core it gave 148 slow nodes for 226, on different seeds. Then the whole run at 150 a core broke in its cold start, at 13 nodes. So we ran cold starts side by side, at 170 a core, and swapped the cores:

| Seeds 77101, 77102 | Longest mean wait in a second | Steady | Slowest start |
|---|---|---|---|
| Full pace | 1.0, 1.2 s | Held, broke | 43.0, 45.1 s |
| **Half while starved** | 0.7, 0.6 s | Held, held | 43.7, 44.3 s |

The simulator has no such waits, so it runs neither rule.

## A second reading

With all three changes, 900 nodes on six cores held every promise for the whole ten minutes (seed 132754, at 28ea4335). The cores were 52% busy, and full for 8 s of the cold start and 4 s of the heal. The slowest start took 44.4 s. **A second run broke Steady** (seed 116667, at 6212b2b7): 25 nodes fell to as few as 64 samples a second between 428 and 442 s, in the heal. The other promises held. A sample took 41 µs for 35, the host stole 2% for none, and the kernel dropped 163,000 packets for 22,000. We did not tell the machine's part from that of the commits between. So the heal has no slack at 150 a core. Before the slower start, 600 on four cores had broken Steady at 13 nodes (seed 77011).

A starved node tries a handshake three times, for four. By arithmetic it then misses 0.7% of honest peers at 10% loss each way, for 0.1%. That was not run.

## Removing the heal's burst

These runs are on a faster processor (Zen 5), so they do not compare with those above. At 180 a core the cores were 60% busy, and a heal kept them full for over 28 s (720 nodes on four cores, seed 501: 432 were slow). A daemon sent 50 to 58 challenges a second meanwhile, for the usual 28, though it was meant to draw at half the pace. Each further challenge cost about 90 µs, with its answer and its share of the flood. There were three causes.

1. **Dropped rounds counted as misses.** At a refusal a stream drops the rounds that it has drawn ahead, and says so. The claim for misses goes by their ratio to the samples of the last tenure, and in a cut those run out. So the claim grew from 21 draws a second to 30, was kept as a peak, and at the heal 190 draws were owed at once. Misses now count only while the node has its proof. The seats' rests are prolonged as before.
2. **Half the pace was still too much, and it was forgotten at the next prompt step.** The pace now falls from 60 a second to 24 as steps get from 10 to 100 ms late, and takes 4 s to come back.
3. **The last 30% of a first view could not wait.** A node that has begun to serve draws them within 1.6 s, whatever its load. One that draws slowly now begins with up to 84% of its view.

Pairs ran side by side, on three cores each, in 160 s with a split from 75 to 120 s. e6aca315 has the variants, chosen by the environment. The last column counts the seconds in which a daemon's threads waited over 300 ms for a core.

| 180 a core | Seeds | Steady | Median heal, s | Full seconds in the heal |
|---|---|---|---|---|
| Before | 511, 516 | Broke at 384 and 324 nodes | 11.9, 11.3 | 35, 23 |
| 1 alone | 512, 516 | Held; broke at one node | 9.8, 10.2 | 5, 7 |
| 2 and 3 | 515 | Broke at one node | 12.5 | 21 |
| 1 and 2 | 513 | Held | 11.5 | 9 |
| **All three** | 511 to 515 | **Held five times** | 10.9 to 13.2 | 3 to 8 |
| All, slowing to 21 a second at 40 ms, for 8 s | 514 | Held | 12.7 | 1 |

So the first is most of the gain. The third is within the noise of one pair (9 full seconds for 7, and 6 for 3 in the cold start), and is kept for its argument. The second and third cost a full host about 2 s of each start, and an idle one nothing.

The keener setting lost. At 200 a core it broke at one node, in the split, where the milder one held (seed 517), and its slowest start took 49 s for 45. We guessed that voters would need it, since they skip polls from 31 ms on. But among 80 voters a core, slowing at 30 ms only made the start 2.4 s longer (seed 531). It would also slow more starts on hosts that are only a little busy.

While rounds come, the loop sets its timer up to 47 ms late on purpose. That had counted as a wait for a core, and no longer does. We did not measure that change alone.

We did not try asking Linux for a longer time slice while a node starts, which would put it behind those that serve. It works only on recent kernels, and in a heal's second half all nodes serve.

## Thousands on one machine

`bench/capacity` has today's clients, attackers and judge drive the daemons of any checkout, so the lab's gains are not counted as the product's. Its floor is unconfirmed and a thousandth low, since dc743fb knows no confirmation.

| What stopped the lab, or might | Cure |
|---|---|
| A start of 4,800 ran out of the 32,768 process numbers at about 3,000, with ten threads each. The Go runtime starts threads for every core before the daemon asks for one. | Children start with `GOMAXPROCS=1`. They still have six threads, so beyond about 5,200 `kernel.pid_max` must be raised. |
| Children that die together each held a thread of the lab, and so did those that start together. A child outranks the running nodes until it has stood back. | One is reaped, and two are started, at a time. |
| All clients took one lock to have their rounds judged. | A lock for each node. |
| All processes were measured in the same instant, every 5 s. | They take turns. |

Only the first was seen to stop a run, and none was measured alone. The lab's own process takes at most 3 of the 32 cores, and 4,000 daemons take under 40 GiB, so neither is the limit.

With the new locks we first read a round's time after taking them. A run that had collapsed then showed stale samples at its end, which we put down to a client that waited for seconds with a round in its hands. The time is read first again.

[The results](earlier-figures.md#one-large-machine) have the sizes that count. These runs came before them:

| Run | What happened |
|---|---|
| dc743fb, 3,200 samplers | The machine's host stole 32%. Every promise but fairness broke, and the cores stayed full from the kill to the end. |
| dc743fb, 1,600 voters | It stole 16%. Steady and recovery broke. |
| e6aca315, 2,800 voters | The cores were full whenever the nodes served, and under half of the votes came. |
| 75fb8f99, 4,000 samplers | Steady broke at nearly all. The start and the heal filled the cores only briefly, but from 155 s they were full with no event, and the lab stood still for 0.7 s. The host stole 1% of the run. We suspect it, and did not show that. The first slow node was in the kill. |
| 75fb8f99, 1,700 voters | 78% busy when steady. Steady broke at 537 nodes, between the cold start and the split. |

Ours all had the fix of the timer, and so had 3,280 samplers, which held at 43%.

The results' rows for this release are of one later commit, with cheaper handshakes, and with the lab starting two children at a time. So we can't say which of those, or a calmer host, let the 4,000 hold. The rows of dc743fb, but for its 1,550 voters, are from earlier machines of the same kind and from before that change of the lab; its 500 fast voters had only the new locks. Its 3,540 samplers broke at a single greedy client, so its limit is not sharp.

Our voters take 50% of the cores at 1,390 and 79% at 1,700, which is far more than in proportion. We did not trace that.

## Left

- At 200 a core a split's first seconds fill the cores. Every node makes 80 soundings a second, and repeats the half that meet silence, so it sends about 105 challenges a second. They are what finds a cut in time, so we did not let load slow them.
- A call of `Sample` is late as soon as the cores are full at all, where a stream rides out 1.5 s.
- 100 voters take a whole core without any burst.
