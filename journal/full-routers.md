# Telling a full router from a cut

[One test](one-test.md) has replaced these rules. The figures here are of their time.

## Problem

A node that serves without [draws by need](draws-by-need.md) should serve no less with them. Behind a small router [it did not](need-at-full-size.md#a-second-reading): 71% for 76, 50 for 53 and 45 for 52, and on one thin link 44 for 49.

The node inferred a full table from a collapse of its count, which a dead link causes too. So every remedy had to be mild enough for a sound node, and five had piled up.

**What can be had.** A node is pressed only where the old one would stop, and the old one then takes 8 s to start. So one that starts as fast from a full table, and never fills it again, loses nothing. It gains the 10 to 20 s until the table is full, or 2 to 4 points in the runs below. But a full table admits new flows only at the usual rate, so such a start needs flows that are already open.

## The design

1. Prompt answers collapse, and late ones rise, since some repeats get through.
2. The node challenges up to 64 winners of the last 5 to 15 s. A full table passes those *witnesses*, and a cut or a dead link does not.
3. If they answer, and the draws of the same steps do not, it has choked. For an hour it makes no draws by need and no soundings, and it skips gossip around its starts. It starts from its soundings' seeds, as before.

On weak evidence the hour is 5 minutes, for which attackers can halt a pressed node anyway. A node that refuses while a third of its answers take repeats is held for 20 s, unless the hearing clears it. That is for thin links.

Witnesses get no seat and are not counted, and the rules for starting and stopping are as they were. The loss of saved tries, the wait after every collapse, and the sitting out of the next loss are gone. Yet the code is about 200 lines longer: we found no design that only removed things.

## Results

One real core runs among 12,000 played prefixes. Attackers go silent three times, once in every 180 s unless another period is given. Each cell has the percent of the time served, as the mean and the worst of 18 fresh seeds. The last two columns count only the time in which the floor is met. A mean's standard error is under 1 where the worst is within 5 of it, and else up to 4, or up to 9 in the rows marked \*.

| Entries and timeout, or link | Lost; silence | dc743fb | e3c2df76 | Over the floor: dc743fb | e3c2df76 |
|---|---|---|---|---|---|
| 4,096; 120 s | 14%; 45 s | 78.5; 76 | 83.3; 80 | 94.4; 91 | 95.0; 94 |
| 4,096; 120 s | 14%; 20 s | 93.3; 92 | 96.6; 94 | 96.4; 95 | 97.4; 95 |
| 4,096; 120 s | 17%; 45 s | 75.0; 71 | 76.4; 61 | 91.8; 87 | 90.0; 71 |
| 4,096; 120 s | 14%; 90 s | 52.9; 50 | 57.5; 55 | 90.1; 86 | 91.8; 90 |
| 3,400; 120 s | 12%; 45 s | 45.4; 32 | 85.9; 72 | 48.9; 32 | 95.4; 76 |
| 4,500; 120 s | 16%; 30 s | 85.0; 82 | 88.4; 86 | 94.1; 92 | 93.5; 91 |
| 5,000; 120 s | 15%; 60 s | 68.9; 67 | 75.8; 73 | 92.6; 89 | 93.8; 92 |
| 6,000; 120 s | 13%; 80 s | 60.5; 58 | 92.3; 72 | 92.9; 91 | 97.9; 91 |
| 8,192; 120 s | 14%; 90 s | 52.9; 50 | 100.0; 100 | 90.1; 86 | 100.0; 100 |
| 4,096; 180 s \* | 12%; 45 s | 6.5; 3 | 57.0; 5 | 3.6; 0 | 63.8; 2 |
| 3,000; 60 s | 15%; 30 s | 86.2; 84 | 89.6; 87 | 94.8; 92 | 94.4; 89 |
| 1,100; 30 s | 14%; 45 s | 49.9; 30 | 77.9; 71 | 57.4; 33 | 89.9; 81 |
| 1,400; 30 s | 14%; 45 s | 77.8; 74 | 81.5; 79 | 93.6; 92 | 95.4; 93 |
| 2,048; 30 s | 14%; 45 s | 78.5; 76 | 82.7; 80 | 94.4; 91 | 95.5; 95 |
| 3,072; 90 s | 13%; 35 s in 150; crowds | 41.9; 23 | 85.5; 70 | 41.7; 19 | 94.6; 75 |
| 4,096; 60 s | 16%; 75 s in 200; crowds | 64.3; 62 | 67.7; 66 | 93.1; 90 | 92.9; 89 |
| 2,048; 45 s | 12%; 50 s in 130; 8,000 prefixes; crowds | 66.4; 56 | 74.5; 68 | 84.0; 71 | 92.9; 85 |
| 1,500; 30 s | 17%; 25 s in 100; crowds | 63.5; 53 | 76.1; 65 | 69.2; 53 | 84.4; 68 |
| 4,096; 120 s \* | 15%; 12 s in 60; crowds | 66.6; 26 | 91.4; 39 | 66.2; 25 | 89.5; 24 |
| 8,192; 180 s | 14%; 100 s in 220; crowds | 57.0; 55 | 66.7; 64 | 93.2; 90 | 94.2; 93 |
| 8,192; 300 s | 13%; 60 s; crowds | 39.7; 29 | 46.7; 29 | 47.4; 34 | 49.1; 23 |
| 768; 30 s | 14%; 45 s; 1,200 prefixes; crowds | 1.2; 0 | 64.4; 49 | 0.6; 0 | 77.4; 58 |
| 2,048; 180 s | 13%; 60 s in 200; 2,500 prefixes | 9.3; 2 | 11.2; 4 | 12.9; 3 | 15.5; 4 |
| 45 packets a second | 15%; 45 s; 3,000 prefixes | 46.3; 4 | 70.6; 61 | 50.8; 0 | 78.3; 67 |
| 60 packets a second | 15%; 45 s; 3,000 prefixes | 71.8; 59 | 79.5; 76 | 83.9; 66 | 93.8; 89 |
| 100 packets a second | 15%; 45 s; 3,000 prefixes | 79.7; 76 | 86.1; 81 | 95.3; 94 | 96.0; 92 |
| 45 packets a second | 12%; 20 s; 3,000 prefixes | 95.8; 87 | 96.0; 84 | 95.4; 86 | 95.6; 82 |
| 45 packets a second \* | 18%; 0 s; 3,000 prefixes | 82.4; 0 | 93.8; 5 | 82.4; 0 | 93.8; 5 |
| 45 packets a second | 9%; 45 s; 3,000 prefixes | 92.8; 78 | 97.9; 92 | 93.1; 79 | 97.8; 89 |
| 45 packets a second | 15%; 10 s; 3,000 prefixes | 98.7; 91 | 96.2; 79 | 98.7; 90 | 96.0; 78 |
| 55 packets a second | 13%; 35 s in 150; 6,000 prefixes | 75.3; 67 | 85.7; 81 | 80.6; 68 | 91.8; 78 |
| 120 packets a second | 16%; 60 s in 200; crowds | 71.9; 68 | 77.8; 72 | 92.1; 87 | 94.7; 94 |

The routers from 3,072 entries on, and the last two links, were not tuned to. "Crowds" gives prefixes many hosts, and loses 2% of all exchanges.

Of the whole time, one mean is lower, by under two standard errors. On 80 other seeds that case gave 96.3 ± 0.7, for 95.4 ± 1.3. **Single nodes can still do worse.** At 17% lost behind 4,096 entries, 64 other seeds gave 77.8 ± 0.3 and a worst of 66, for 75.1 and 70. Over the floor they gave 92.2, for 92.0. Two such nodes that we traced in an earlier design counted only 81% after the drops, stopped again by chance, and had no seeds left for that start.

## Options

These are means of 6 to 48 nodes, each measured on the design of its time.

| Change | Effect |
|---|---|
| Witnesses and the hour, and nothing else | 75.5 at 17% lost, 42 behind 1,100 entries, and 33 at 45 packets |
| No gossip in a short cut | 55 behind 1,100, and 62 at 45 packets. A refusing node sent up to 30 pings a second for its audits, three times its draws |
| Only short lists there | 45 and 61, and 64 for 72 at 60 packets |
| No gossip in the minute after a start either | 77 for 62 behind 1,100 |
| Soundings as usual | 66 for 81 behind 3,400 entries |
| No soundings' seeds, and no saved tries | 69 for 84, and 63 for 75, behind 4,096. So they stay |
| Forget all tries on choking | No gain |
| Forget no host during the drops | 78.6 for 74.8 at 17% lost |
| 5 minutes in place of the hour | Up to 7 points more, but after silences of 400 s it served 85% over the floor, for 95 |
| A collapse is to 0.75, 0.8 or 0.85 | 69, 79 and 90% over the floor behind 8,192 entries of 300 s, which hold two thirds of the network. The old node has 93 |
| Hold a thin link for 20 s | 92% over the floor at 60 packets, for 84. With 300 s it is 94 |
| Instead, no haste for a close proof while repeating | 89 |
| No haste for a first view while held and repeating | 94 for 90 at 45 packets, with silences of 20 s |
| Hold it for 5 minutes the second time | No gain beside that |

Serving on through the drops was not built. It would have to take back draws that give seats, and so touch fairness.

## False alarms

A false alarm costs an hour of the old behaviour. These were found and mended.

| Cause | How often | Cure |
|---|---|---|
| A round trip at the limit of prompt. All witnesses went out in one lucky step | 12 of 48 | They are spread over the steps whose draws they are compared with |
| A loss that deepens to 45%, judged by a refusing node's dozen tries | 1 of 48 | The recent tries must agree with the latest |
| A link that has just come back, judged likewise | 1 of 8 | The node makes 90 tries beside the witnesses, and they must show it by odds of 10,000 |
| Lag that swings, as from a queue that drains. A second reader found it | 12 of 192 | The draws compared were one step too early. And among 128 prefixes or fewer there is no hearing |

Before the last two cures there was none among 600 nodes that lost 25 or 30%, nor among 480 with lag, lossy spells, short faults or deeper losses. So those trials had missed both cases. After the third cure there was none among 128 whose link was down for 2 to 7 s.

## Wrong guesses

- That draws were what kept the table full. After a stop it was as much the audits.
- That nearly all witnesses would answer. An eighth of them are attackers, who have often just gone silent.
- That forgetting could pause in every hearing. A network of homes then took over a minute to come back under new addresses.

## What is left

- The modelled router is closed, and drops new flows. One that evicts old flows is not recognised, and a forwarded one also fills with the others' draws.
- If many *peers'* routers are full, a sound node sees the same signs, and is held too.
- A node that has choked makes no soundings, so it notices a shallow cut later. The answers that it may lack are as few.
- [Starts in a loss](bugs/open/slow-proof-in-a-loss.md) are no faster. Of 40 restarts among crowds, 2 took over 60 s at 25% lost, and 13 at 25.8%. No newcomer did. Among the dead, 74.2% takes about 8,000 tries to prove, and the slots make about 100 a second.

## A second reading

**What broke.** In a loss of 23%, with a lag that swings between none and 3 s, 12 of 192 sound nodes choked within 5 minutes. Without hearings all served throughout. The draws were compared one step too early, and ending the hearing a step later left 5. Those were among few prefixes, where extra draws reuse earlier answers, so no hearing is held there. `TestLagThatSwingsIsNotTakenForAFullRouter` failed on five seeds before, and passes on them now.

**A choked node is as fair as one at its floor.** We choked nodes by force. In cuts, dips, timed cuts and brief silences at five depths, their least margin of a full window was 5.8, and their worst window 14.0%. These are seconds to notice a cut, as the median and the slowest of 60 or 100:

| Cut | Sound | Choked |
|---|---|---|
| 30.5% | 21; 31 | 14; 21 |
| 30.5%, just after twice as many ghosts were put in the memory | 17; 23 | 20; 33 |
| 40% | 10; 13 | 9; 13 |

**Attackers alone choked nobody.** None of 72 nodes choked when they answered only witnesses promptly, or began to name dead hosts in honest prefixes. Among 1,800 simulated nodes that lost a quarter under the lab's tactics, 260 hearings choked none. Nor did lossy spells, at usual or short steps.

**Whoever controls a node's link can.** Dropping its new flows for 4 s choked 12 of 16 nodes, and for 8 s all. So seconds of that can cost an hour of service in a loss. The threat model says so.

Real routers and daemons were not tried, nor a cut timed by watching the soundings.
