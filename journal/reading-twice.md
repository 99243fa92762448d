# Reading each sector twice

This replaces the hurry of [quick-joins.md](quick-joins.md), and amends [sectors.md](sectors.md) and [quick-starts.md](quick-starts.md).

## Problem

Attackers' share of a node's first 10 s was to be within 0.3 points of their share of the prefixes. It was 0.4 to 0.7 over after a join, and about 1 in a launch. Hostile seeds choose a newcomer's first keepers. Those leave out a tenth of the honest prefixes, or name a dead host in each, so that the memory seems whole. In a launch no peer can state a size, and a node drew from what it had read ten seconds earlier.

Learning was also three rules: a crawl along leads, a paced sweep, and a hurry on top that went by the stated size.

## The rule

> A sector that has grown by 4% is read again, from two keepers that are drawn from the memory. A first view waits until attackers can be expected to hide under 3% of the network, for at most 30 s.

A join takes two readings, a restart at most one, and a launch as many as it needs until the network stops growing. It needs no stated size, so early seats no longer do. The first view is drawn while the last reading is on its way. A draw that has had no answer also asks the hosts that this reading brings for its prefix, and so is not made in vain.

Four things had to be added, each after a measurement.

| Finding | Rule | Gain |
|---|---|---|
| Once the memory is whole, a list's only news are hosts that have left, so honest lists failed their audits | A list with little news counts at once | A restart under the worst attack had taken 33 s |
| In a launch the keepers themselves held liars' dead hosts | A new keeper forgets those of its sector that are silent | +0.33 to +0.15 points among 1,667 prefixes |
| A small network has no keepers to do so | In its launch a new host counts as growth | +0.58 to about 0 among 356, for 9 s more under that attack |
| Attackers who crowd into two sectors of 20 are most keepers there | One keeper is a host that another sector's list has just named | They hide 1.8% for 3.7%, in the learner's model |

## Bias

These are points over the attackers' share of the prefixes, in the simulator. *Padded* has 7 hostile seeds of 8, a third of the peers 700 ms away, `pounce`, `shortlist` with padding, and lists 1.5 s late. *Lies* has `tessellate`'s tactics and its launch of 30 s. Floods were small or off. Launches have errors of 0.03 to 0.08, and the others of 0.06 to 0.25.

| Attack; prefixes | Code; seed | Launch | Empty disk | Later join | Good disk |
|---|---|---|---|---|---|
| Padded to 0.6; 1,667 | fe5d76aa; 1 | **1.2** | **0.4** | **0.5** | 0.1 |
| | e22d0429; 74211 | 0.14 | 0.0 | 0.1 | 0.1 |
| | Just before it; 7411 | 0.24 | | | |
| Padded to 1; 356 | fe5d76aa; 7402 | **1.1** | **0.6** | **1.1** | |
| | e22d0429; 74212 | 0.0 | 0.0 | −0.2 | |
| Lies; 2,000 | fe5d76aa; 1 | **1.0** | 0.1 | 0.2 | 0.1 |
| Lies; 3,780 | e22d0429; 74214 | −0.2 | −0.1 | −0.3 | 0.1 |

One run of 260 real daemons at 13103c8a gave [**0.43** ± 0.16 after 73 empty disks](changed-tests/reading-again.md#on-real-daemons), where its whole run gave 0.26. It was not repeated. Nothing was run at 50,000 nodes.

## Where a start's time goes

Seconds from the start until each event: median, 90% and slowest. The node wrote them down, by a patch that is not committed.

| | First list | The floor is known | The last reading is asked for | It has come | Proof | Lists |
|---|---|---|---|---|---|---|
| A daemon's join among 12,000, 9 times | 0.2; 0.2; 0.2 | 3.8; 4.0; 4.0 | 4.0; 4.1; 4.1 | 5.3; 5.4; 5.4 | 6.2; 6.4; 6.4 | 339 |
| Its restart | 0.2; 0.2; 0.2 | 0 | 0 | 1.1; 1.2; 1.2 | 2.2; 2.4; 2.4 | 22 |
| *Lies* among 3,780: 327 joins, from the end of the launch on | 0.6; 0.8; 2.3 | 3.9; 8.2; 21.0 | 4.9; 12.0; 28.5 | 6.6; 13.9; 30 | 8.9; 19.0; 36.8 | 89 |
| 126 restarts | 0.6; 0.7; 1.7 | 0.1 | 0 | 1.4; 3.2; 7.5 | 2.8; 4.2; 12.7 | 14 |
| The launch | 0.6; 0.7; 2.2 | 13.9; 26.7; 30.7 | 22.5; 29.9; 30 | 23.8; 29.9; 30 | 28.8; 37.1; 40.4 | 175 |

The first list is an attacker's. The row of joins has the last 23 or so nodes of the launch in it, which are its slowest. The daemons ran beside a simulation at low priority.

A join is now six round trips in a row and a first view: ping a seed, pull it, ping keepers, pull them, audit, and then the second reading beside the draws. A round trip to a peer that rests takes about 0.75 s, of which the network is a fifth. The node's own CPU is 0.19 s of a join's 6.4, and its own steps were 0.3 s, until it took steps of 83 ms in its first 4 s. So **the peers' rests stand in the way of 5 s,** and the least for this design is 3.75 + 2.25 s.

The slowest are otherwise far nodes, whose first ping takes over a second. Their lists come late, and they make no sprint, since so many of their requests are repeated. The other slow joins came in the network's first 90 s, when no peer states a size, so they drew 60 a second.

## What it costs

| | 0.8.2 | fe5d76aa | e22d0429 |
|---|---|---|---|
| A daemon's join among 12,000, through the library: seconds; CPU ms; packets out | 12.3; 111; 2,840 | 5.9; 134; 4,010 | 6.3; **184; 5,590** |
| Its restart | 8.0; 75; 1,640 | 2.8; 69; 1,530 | 2.6; 77; 1,080 |
| *Lies*, empty disk: median, slowest seconds | 13.2, 19.1 | 6.9, 17.3 | 7.7, 14.5 |
| A later join, many of them before any size is stated | 13.1, 21.8 | 10.4, 18.6 | 11.1, 18.6 |
| A good disk | 8.3, 16.0 | 3.2, 9.0 | 3.1, 12.9 |
| The launch | 24.8, 44.8 | 23.5, 43.8 | **29.0**, 40.6 |
| *Padded*, among 1,667: medians after an empty disk, and a good one | | 9.0, 4.3 | **12.4, 7.9** |

*Lies* is among 3,780 prefixes on seed 74214, but for the middle column, which is among 2,000. With the real map, at e504ea03 among 1,630, the medians were 7.4 s after an empty disk and 3.5 after a good one.

On 16 real hosts of 100 daemons, a0e39f95 received twice the packets in a launch, flood included, and its restarts took 6.4 s for 4.5. Since then a fresh disk is read no further once peers state a size, and seeds are asked for keepers only at first. That took a simulated launch from 4,330 packets out to 3,890. It has not been measured on those hosts here. A pace of 2 lists a second, for 3, saved 5% more and cost 1.3 s.

A memory from a fresh disk is no longer audited, as a paused node's is not. If two thirds of it are dead, a start takes 13.5 s in the model, for under 11.

## Options

Only the last was built. The others were weighed by arithmetic.

| Option | Why not |
|---|---|
| Wait until a few random lists have no new prefixes | Five lists, and it ends the padding with empty prefixes. But a dead host in a live prefix is no gap, and honest lists name other hosts all the time |
| Count only the prefixes that answer | An honest network shows 91% after 1.5 s, so it can't tell 4% of poison |
| Ping the memory's host and a list's in pairs | It finds 10% of poison with 200 pings and a round trip more, and then needs the second reading anyway |
| Choose the first keepers from a seed's sector | Sectors are public, so attackers can fill one |
| Take lists while their audits run | 0.9 s sooner among honest peers. Under attack a third of the memory is dead for 3.5 s, and so are the keepers that are drawn |
| **Read again, and mend the open draws** | Chosen |

## What failed

| Tried | What happened |
|---|---|
| Paying for keepers only by their news | Hostile keepers used up the credit. Joins under every lie took 8.5 s in the model, for 7.0 |
| Counting new hosts as growth while few draws had answered | A sprint's draws are mostly open, so readings never ended |
| A random host of the drawn prefix as its keeper | Three of four can be dead. It is now the first |
| Waiting for as many lists after a restart as after a join | A third of the keepers are hostile, dead or slow. The median restart took 4.2 s, and 3.5 when lists from half of the sectors do |
| Dropping the wait of 4 s among peers that state no size, for heals too | After a long split in a network that had doubled, first views were 16.1% hostile. A view after a long cut now waits as a first one does |
| Asking a sector that liars have read less soon; 900 ms for a ping | Neither changed a join's 330 lists on a daemon. Half of those go to attackers in its first 0.6 s, before the honest seed has answered |
| Voiding all but the last 0.5 s of draws after a reading | +0.28 for +0.33, so late hosts were not the cause of a launch's bias |
| More seats before the first round while early seats lag | Joins took 1.6 s longer, and as many rounds echoed; see below |

## Beside 0.8.2

`bench/cmd/starts` among 12,000 prefixes, in three alternating runs of 9d205b9b and 4df91ba5 on a fresh machine. These are median (slowest) seconds through all ways in.

| | 0.8.2 | Now |
|---|---|---|
| Join | 12.1 (13.1); 12.4 (13.4); 12.1 (14.0) | 6.4 (6.6); 6.4 (6.6); 6.4 (6.9) |
| Restart | 7.6 (8.3) in each | 2.6 (2.8); 2.6 (2.7); 2.6 (2.8) |
| Heal | 8.0 (8.5); 7.8 (8.6); 8.1 (8.7) | 3.9 (5.1); 4.0 (5.2); 4.0 (5.1) |

A join takes the node 199 to 212 ms of CPU, for 183 to 195.

The last runs were of draft 12, in turn with 9d205b9b on 18 idle cores: `starts -daemons 9 it=bin`, with seeds 917501 to 917503. Each figure is of 27 daemons. **Every share is within its must, 0.6 or for a heal 0.7, and no slowest start is slower.** Of the goals, only 5 s for a join among 24 or 600 prefixes is met.

| Median (slowest) seconds, run by run | Prefixes | 0.8.2 | draft 12 | Medians' share |
|---|---|---|---|---|
| Join | 24 | 8.89 (9.5), 8.91 (9.5), 9.04 (9.5) | 4.43 (5.0), 4.34 (4.7), 4.38 (4.5) | 0.49 |
| | 600 | 9.06 (9.5), 9.08 (9.8), 9.05 (9.8) | 4.69 (5.5), 4.46 (5.5), 4.70 (5.2) | 0.52 |
| | 12,000 | 12.14 (13.2), 12.36 (13.5), 12.09 (12.9) | 6.39 (6.6), 6.40 (6.8), 6.35 (6.6) | 0.53 |
| Restart | 24 | 7.76 (8.3), 7.56 (8.3), 7.61 (8.3) | 2.62 (2.8), 2.61 (3.3), 2.61 (2.9) | 0.34 |
| | 600 | 7.62 (8.3), 7.56 (8.0), 7.61 (8.0) | 2.61 (2.8), 2.61 (2.9), 2.61 (2.9) | 0.34 |
| | 12,000 | 7.61 (8.3), 7.83 (8.3), 7.82 (8.3) | 2.68 (2.9), 2.61 (2.8), 2.63 (2.8) | 0.34 |
| Heal | 24 | 9.35 (9.9), 9.57 (10.9), 9.02 (10.1) | 4.41 (5.1), 4.62 (6.0), 4.60 (6.1) | 0.49 |
| | 600 | 7.91 (8.5), 7.73 (8.8), 7.61 (8.7) | 4.07 (5.2), 4.00 (4.6), 4.19 (5.1) | 0.53 |
| | 12,000 | 7.92 (8.6), 7.77 (9.0), 7.99 (8.8) | 3.97 (5.3), 3.95 (4.8), 3.91 (4.7) | 0.50 |

Among 12,000 a join took the node 197 to 203 ms of CPU, for 186 to 196, and its waiter 11 for 92.

## One host that passed for growth

Among 30 nodes, a copy of another's disk took over 20 s to serve on a third of the seeds. Its twin answers with its own key, so draws dropped that host, and each list brought it back. Twice was 4% of the sector, which was read again and again. Leaving out the hosts that were lately lost did not help, since only silent ones are. Now the same host twice in a row is one gain, and 20 seeds pass. **That is a guard, and not the rule:** two such hosts would still cost the wait of 30 s. Counting only a sector's net growth would end it, but must be measured against padded lists.

## Left

- Lists that are over 6 s late, or a launch that outlasts a node's first 30 s, leave it with the floor's bound alone.
- Attackers who drip unknown prefixes can make a newcomer wait for those 30 s. No such attacker was run, but for `drip`.
- Among 356 prefixes with a third far, 0.5% of the first 10 s's rounds share over half with an earlier one. It was 0.4% before, and is none among independent rounds. Among 1,667 it is 0.02% or none. Their breadth and their streaks are those of independent rounds. We did not trace it.
- A sprint still takes an idle host and a size, stated by one peer or saved. Without it every node of a launch would sprint at once.
- A heal is as it was. Half of it is noticing the heal at 10 draws a second.
