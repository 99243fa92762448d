# The packets of a steady node, and which were needless

A voter of 0.8.2 sent 214 packets a second where the least is 173, and a flooded sampler 86 for 70. Nobody had listed the rest by reason.

## The list

A build that tags each packet with its caller ran in the simulator (0.8.2; 4,000 nodes, no flood, nodes over 100 s old), and as a daemon
[of a typical age](modelled-population.md). The mean node gets as many of each kind as it sends, so each ping costs it four packets.

| Sent each second | 0.8.2 | Now | What it buys |
|---|---|---|---|
| Queries, and votes | 80 each | The same | The work |
| Repeats of queries | 2.8 | The same | 1.4 replace lost ones. The others go to peers that are only far, which can't be told in time. Only honest peers lose packets, so each vote that is given up helps attackers |
| Challenges for draws | 20.1 | 21 for a sampler, and **22.5 for a voter** | The seats. A voter claims a round of seats for each poll that is open, since 0.9.0. An attacker's new key costs a second try |
| Their repeats | 0.7 where nodes live for a day, and 13 at 3% a minute | The same | A dead host gets four tries. With fewer, a lossy honest one would lose its seat to the next in line |
| Challenges for contests | 0.6 | 0.8 | A crowd's samples |
| Answers | One for each that came | The same | |
| **Keepers' pings** | 2.5 | **0.6** where nodes live for a day | A newcomer's list of the sector |
| **Pings that gauge the uplink**, a voter's | 3, and 10 if it is alone in its prefix | **0.4** | Notice of a full link |
| Audits' pings | 0.9, and 1.6 at 3% a minute | The same. An old node has 0.5 | That hearsay is checked |
| Pings of lost hosts and seeds | 0.1 | The same | The way back after a split |
| Cookies | One for each ping | The same | |
| Pulls, and lists | 1 each | The same | That newcomers become known |
| Pushes that announce | 0.04 | The same | The same |
| Tests of the node's address | None | None | Strangers' challenges confirm it unasked. Nodes behind routers, and small networks, were not counted |
| Under the lab's flood: cookies, and lists | 18 each | The same | Replies to pulls and pings, of which a node can't know who sent them |

So two kinds bought little. A voter's pings fell from 6.1 a second to 1.4, and its cookies from 5.9 to 1.3. That is 19 of its 436 packets and,
by arithmetic, 2.8% of its bytes: 1.6 for the uplink and 1.2 for the keepers.

## Keepers

A keeper pinged its sector every two minutes, which suits a churn of 3% a minute. Now its round runs on a clock of its own. That
runs at full speed for 8 s after each change in the sector, and otherwise eight times slower. A change is a missed ping or draw, an entry that expires, or a new prefix.

`TestKeepersListsPassAuditsAtAnyChurn` has the worst case, in which draws find the dead first and pings never do.

| Nodes live for | Dead in its list: before; now | Pings a second: before; now |
|---|---|---|
| 33 minutes | 2.9%; 2.6% | 2.56; 2.56 |
| 2 hours | 0.8%; 1.6% | 2.56; 1.07 |
| 6 hours | 0.3%; 1.1% | 2.56; 0.62 |
| A day | 0.1%; 0.6% | 2.56; 0.47 |

No list has more dead than those with which joins are timed. After a sudden loss of a quarter, a calm keeper has dropped them all within 195 s, for 150.
Attackers who fall silent bring only the old pace. The price is that one dead address can be named for 20 minutes, for 2.5.
Keepers' lists serve only a newcomer's own learning, so they have no part in how it becomes known. No simulation of a large, quiet network was run: it needs over 12,000 nodes for half an hour.

A side find: the memory has prefixes in the order in which they were learned, and a newcomer learns its sector from one list. So all 300 pings of a round left within
a few seconds. A slow round would then have been blind for minutes, so the turns are now scattered.

Tried, and dropped:

- **Skipping a prefix that a draw has just heard from** saves a tenth among 12,000 prefixes, by arithmetic.
- **A pace that follows the share of draws that are answered.** A dead host lingers in the memory for a time that grows with the network, so the same churn would give other paces at other sizes. Not built.
- **Only missed pings as changes.** Where draws find the dead first, nothing hastened the round. **Only expiries and draws:** a keeper without draws never noticed a loss.
- **4 s for each change** left 4.0% dead at 3% a minute.

## The uplink

A poll's queries pass the same queue as the gauge's pings, and go to peers that are as random. So a poll that has most of its votes within the usual round trip and the margin
now counts as a reading. Pings still go every 32 s, since only they show what is usual, and at the old pace when polls are late, small or absent.
The first sign of a queue comes up to 4 s after it begins, where the mean was 2. Callers' repeats bring a reading sooner, as before.

The first version let each prompt poll clear the count of those repeats, so behind a policer that drops only replies no reading was ever due. A run of `TestVotersOnNarrowLinks` on a full machine gave 96.4% of its votes,
for 97. Four reruns, with and without the change, gave 100%, so that may not have been the cause. A poll now counts only while under one reply in 16 is asked for again.

## Not thinned

**Pulls.** A newcomer becomes known by lists that name the latest callers, so the time goes by the pulls' interval, however few newcomers there are. Half the pulls
would save 1.3% of a voter's bytes. Shorter lists would take contests from crowds, which already starve at the margin. And the lab's flood is a multiple of the honest
gossip, so fewer pulls would have shrunk the flood and looked like a far larger gain.

**The goal of 0.65 of the bytes** is out of reach this way. Queries and votes alone are 0.59, and all that is listed here beside handshakes is 0.05.
