# Reading each sector twice

This replaces the hurry of [quick-joins.md](quick-joins.md), and amends [sectors.md](sectors.md) and [quick-starts.md](quick-starts.md).

## Problem

Attackers' share of a node's first 10 s was to be within 0.3 points of their share of the prefixes. It was 0.4 to 0.7 over after a join, and about 1 in a launch. Hostile seeds choose a newcomer's first keepers. Those leave out a tenth of the honest prefixes, or name a dead host in each, so that the memory seems whole. In a launch no peer can state a size, and a node drew from what it had read ten seconds earlier.

Learning was also three rules: a crawl along leads, a paced sweep, and a hurry on top that went by the stated size.

## The rule

> A sector that has grown by 4% is read again, from two keepers that are drawn from the memory. A first view waits until attackers can be expected to hide under 3% of the network, for at most 30 s.

A join takes two readings, a restart one, and a launch as many as it needs until the network stops growing. It needs no stated size, so early seats no longer do. The first view is drawn while the last reading is on its way. A draw that has had no answer also asks the hosts that this reading brings for its prefix, and so is not made in vain.

Four things had to be added, each after a measurement.

| Finding | Rule | Gain |
|---|---|---|
| Once the memory is whole, a list's only news are hosts that have left, so honest lists failed their audits | A list with little news counts at once | A restart under the worst attack had taken 33 s |
| In a launch the keepers themselves held liars' dead hosts | A new keeper forgets those of its sector that are silent | +0.33 to +0.15 points among 1,667 prefixes |
| A small network has no keepers to do so | In its launch a new host counts as growth | +0.58 to about 0 among 356, for 9 s more under that attack |
| Attackers who crowd into two sectors of 20 are most keepers there | One keeper is a host that another sector's list has just named | They hide 1.8% for 3.7%, in the learner's model |

## Bias

These are points over the attackers' share of the prefixes, in the simulator. *Padded* has 7 hostile seeds of 8, a third of the peers 700 ms away, `pounce`, `shortlist` with padding, and lists 1.5 s late. *Lies* has `tessellate`'s tactics and its launch of 30 s. Floods were small or off. Launches have errors of 0.03 to 0.08, and the others of 0.06 to 0.25.

BIAS

## Where a start's time goes

Seconds from the start until each event: median, 90% and slowest. The node wrote them down, by a patch that is not committed.

TIME

A join is now six round trips in a row and a first view: ping a seed, pull it, ping keepers, pull them, audit, and then the second reading beside the draws. A round trip to a peer that rests takes about 0.75 s, of which the network is a fifth. The node's own CPU is 0.19 s of a join's 6.4, and its own steps were 0.3 s, until it took steps of 83 ms in its first 4 s. So **the peers' rests stand in the way of 5 s,** and the least for this design is 3.75 + 2.25 s.

The slowest are far nodes, whose first ping takes over a second. Their lists come late, and they make no sprint, since so many of their requests are repeated. The other slow joins came in the network's first 90 s, when no peer states a size, so they drew 60 a second.

## What it costs

COST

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

## Left

- Lists that are over 6 s late, or a launch that outlasts a node's first 30 s, leave it with the floor's bound alone.
- Attackers who drip unknown prefixes can make a newcomer wait for those 30 s. No such attacker was run, but for `drip`.
- Among 356 prefixes with a third far, 0.5% of the first 10 s's rounds share over half with an earlier one. It was 0.4% before, and is none among independent rounds. Among 1,667 it is 0.02% or none. Their breadth and their streaks are those of independent rounds. We did not trace it.
- A sprint still takes an idle host and a size, stated by one peer or saved. Without it every node of a launch would sprint at once.
- A heal is as it was. Half of it is noticing the heal at 10 draws a second.
