# Whole memories, and neighbours that get known, at full size

## Problem

At 50,000 nodes the mean hostile share was 10.4%, where db8106c drew 10.2%. Nodes to which attackers were silent [came near their floor](silent-news.md). And the honest neighbours of fakes got 0.16 of their due, so that one starved.
All three came with [learning by one rule](one-learning-rule.md), and none showed at 10,000 nodes, where memories held 98.8%.

We had guessed at the cause twice. This time we measured. A probe (not committed) compared the memories of 500 nodes with the plan every 20 s, and counted each step by which a neighbour gets a sample.
Every run here is `liars` with 32 neighbours, 50,000 nodes and seed 60101, once.

## What the probe showed, at 86ae4a9

The median node knew a live host in 96% of the honest prefixes, and that share was still falling after 4 minutes. Of 10,958, these were missing after 220 s:

| Missing | Why |
|---|---|
| 135 that had been there since the launch | A node asked for long lists only until 3 s passed without nine new prefixes. A third of all lists are lies or fail their audit, so that happened by chance. A gossip list names too few holders to show nine again. A tenth of the nodes stayed under 94% |
| 163 that had appeared since | A newcomer's callees relay it for a minute, which reaches three quarters of the network. The rest meet it only as somebody's holder, about once in 200 s |
| 180 that were known only by hosts that had left | A list had about 70 hosts for free places, and only 24 were taken |

A neighbour was relayed by one node a second, and heard of by 23. Only one node in 85 has a place for it, so it would have taken over half an hour to reach them.

## Changes

| Change | Commit | Gain |
|---|---|---|
| Long lists go on for 10 s after the last news | 947ea6a | Launch prefixes missing after 140 s: 198 to 104. The relayed finds have a part in this, which we did not separate |
| A settled node relays its finds | 947ea6a | Prefixes of 60 to 120 s that are missing: a third, to none |
| A caller whose prefix has been loud is asked to push (`drownedOut`) | 947ea6a | A neighbour is relayed by 8 nodes a second, and heard of by 160. It gets 0.51 of its due in the first 5 minutes |
| A ping for each 24 spare hosts, up to 96 | f516dca | Known only by dead hosts after 5 minutes: 170 to 74. The median memory goes from 97.6% to 98.6%, the worst node from 12.2% to 12.0%, and neighbours to 0.55. It costs 2% more packets |

The first three were run together, and each row gives the count that its change acts on. 947ea6a holds the loser of the last row.

With one ping for 24 hosts, the best mix of bait adds 6 dead hosts a list. With four pings for 96, all of which must answer, it adds 7.7. A fifth ping would be forgiven, so 96 is the most.
The [independent reading](changed-tests.md) found that a list could then aim all four pings at one address. An address now counts once in a list.

## How fast a find should travel

Every list with news gets a ping, so the network pings each new prefix about 20,000 times, however fast it spreads. Speed only packs those pings into less time, and a home router keeps an entry for each.
One run (seed 60102) relayed each find with a chance that depended on its address. It had 36 to 62 newcomers in each class.

| Finds relayed | Pings a second at the newcomer, in its busiest 10 s | Nodes that know it after 40 to 60 s | After 100 to 120 s |
|---|---|---|---|
| None | 260 | 50% | 74% |
| An eighth | 380 | 70% | 95% |
| **A quarter** (077c342) | 530 | 86% | 99% |
| All (f516dca) | 1,180 | 100% | 100% |

## Wrong guesses

- **That `drownedOut` bought little.** It had bought 0.05 of the due at 14,000 nodes, so [we took it out](sharing-a-prefix.md). But a host's own calls reach a share of the network that shrinks as the network grows, and at 50,000 relaying is nearly all that it has.
- **That neighbours lost in contests,** since a list enters only its first host of a prefix. At 10,000 nodes a fake does come first 85% of the time. But by arithmetic, entering all of them gains only a half, and would let a liar's list win nearly every contest.
- **That a smaller run would do.** Each of these faults goes by the number of nodes for each prefix, or by the number of prefixes. Only the full size has both.

## Left

Liars can keep a node on long lists, which name no callers, for about half of its pulls. To do so they must be forgotten and found again, which costs them nearly half of their samples.
Relayed finds do not count against a subnet's mentions. Their rate is bounded only by how often a prefix is drawn and forgotten.
