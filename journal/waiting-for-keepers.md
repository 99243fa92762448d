# A launch waits for its keepers

This amends [reading-twice.md](reading-twice.md). [launch-at-full-size.md](launch-at-full-size.md) has the runs on real hosts.

## Problem

Among 50,000 daemons on 500 cores, a fifth of the starts took over 60 s, and the hosts were full. A node read all 39 sectors again and again for as long as the network grew. Each honest list costs 0.6 ms, since it earns both of its ends a hundred packets of the flood. The oldest nodes then gave up after 30 s all the same, and drew from what they had, which was the launch's [bias](bugs/open/late-lists-bias-a-first-view.md).

The least is one list of each sector to get fair keepers, and two from those once the growth has ended: 117. So the question is who can tell that it has ended, without liars using that to slow a join.

## The rule

> A keeper says in its Cookie that its sector is *Growing*, and *Small* if that lacks its share of the floor. A newcomer takes no list from a small one, and one from a growing one if it lacks that sector. It waits for the keepers that it has drawn, until 30 s after its start.

The fact is stated by the one who knows it, in a reply that was sent anyway. The keepers of a running network set no flag, so a join is as it was. A liar can put off only its own list, [with two exceptions](#wrong-guesses). A keeper that says to wait is not replaced: with a new draw each second, liars hid 14% of the network in the learner's model.

Four things had to be added, each after a measurement.

| Finding | Rule | Gain by itself |
|---|---|---|
| The list that was waited for brings growth, and so began another reading | In a launch it counts for that reading | 4.2 honest lists a sector to 3.2, in the learner's model |
| Keepers were 8 s behind the network. Many newcomers pulled only attackers for 10 to 15 s, and a new prefix then spread by lists, one hop in 2 s | A keeper asks half of the new prefixes that ping it for a push. A newcomer whose sector is small pulls its latest finds | Under *lies*, the median start took 36.8 s without, and 34.6 with. Under *padded*, 41.3 and 36.2, and the first view went from 10.24% to 10.11% |
| Seeds, gossip and the sector's other keepers were still 85 lists | Once more keepers tell of a launch than attackers have, seeds that have answered are left alone, and gossip is halved | 40 lists; 194 ms to 182 |
| On a slow host the nodes that began first were late, while those that began last had 30 s to spare | On a full host the last reading waits until the node is 30 s old | With 30% of a core for 100 nodes, 19 and 25 late starts became 1 and 0 |

## Figures

*The copy* runs a few hundred real cores in the plan of 50,000 nodes, with stateless doubles for the rest, and shares a processor among each 100 ([its patch](finds/copy-of-the-run.patch), by a reviewer). Its packets are counted. Its milliseconds are those counts at the prices of the first run on 500 hosts. The doubles' keepers are 3 s behind whatever the cores do, and make no pushes, which would add about 45 packets of gossip. *Lies* and *padded* are whole simulations of 5,200 nodes in 5,000 prefixes, with [the attacks of those names](reading-twice.md#bias).

| | 0.9.2 | With this rule, at 3234ce4a |
|---|---|---|
| The copy, 500 cores: gossip received; all packets | 522; 67,000 | 282; 38,200 |
| Its milliseconds | 253 | 189 |
| Its starts: half; 99%; over 60 s | 45.3; 60.0 s; 5 | 41.6; 52.6 s; none |
| 100 cores on a host a third slower: half; over 60 s | 56.5 s; 32, and 8 more had not served at 85 s | 50.3 s; none |
| On idle hosts: half; 99% | 23.7; 36.2 s | 30.3; 39.4 s |
| *Padded,* two seeds: attackers' share of the first 10 s, ± 0.02 | 10.28; 10.29% | 10.13; 10.12% |
| Its slowest start | 41.5 s | 46.8 s |
| *Lies:* that share; the slowest start | 9.89%; 41.9 s | 9.82%; 45.6 s |

0.9.2 already [read more slowly on a full host](where-the-time-goes.md#before-the-run-a-launch-is-four-times-as-loud), which had taken the copy from 303 ms to 253.

**On real daemons,** this change alone but for the order of the starts: 4,000 daemons in 3,800 prefixes on 32 cores, under `tessellate`'s attack, in three alternating runs of 1fc68929 and dea4ef3e. They have 13 sectors, so lists are less of their work than at full size. The machine was robbed most in the first pair, and least in the last.

| | Before | After |
|---|---|---|
| CPU until serving, ms | 209; 188; 166 | 165; 164; 150 |
| Packets in | 29,000; 28,900; 26,700 | 20,100; 20,400; 20,100 |
| Waiting for a core | 72; 52; 39% | 21; 22; 13% |
| Median start, s | 48.6; 44.0; 38.6 | 41.1; 41.6; 39.3 |
| Slowest start, s | Over 65; 57.6; 52.8 | 55.5; 53.4; 53.2 |
| Slowest node's samples a second | 76; 72; 80 | **62; 64;** 80 |

## What it costs

- **On idle hosts a launch is 4 to 7 s slower,** since a first view now waits for the last nodes. So is a join in the launch's last seconds: under *padded* its median is 18 s, for 14.
- With one node in each prefix, a node gets about 70 more pushes, and each earns it the flood. With four it is about 45.
- Keepers of earlier releases set no flag, so a launch among them is read as before.

## Other designs

| Design | Result |
|---|---|
| A reviewer's: hold the second reading until the node's own sector is still, and tell a launch from a join by its mates' lists | 242 ms for 303 at 0.9.1, and 234 lists of keepers. Its slowest idle start took 58 s. It showed the way |
| [One late list of each sector](finds/launch-one-late-list.patch), for two | 164 ms for 189, and 3.5 s sooner. But a padded first view was 10.20% hostile for 10.13, and a tenth of its nodes had not served after 62 s. Attackers who withhold all that they may would hide 2.5%, for 0.3. Fairness comes first |
| [Resting while it waits](finds/launch-rests.patch) | 177 ms for 181, all saved while the host is idle. It is 0.4 s slower, and 1.2 s on a slow host |
| All keepers ask for a push | 30.2 s under *lies*, but 139 pushes, so the gossip is as before. With a quarter, 35.2 s and 44 |
| Pinging a new prefix back, for the push | Not built. It draws no flood, but a forged ping would draw two packets |
| The last reading at full speed on a full host | 13 late starts for 1 |
| On a full host, putting off the first reading too | No better |

## Wrong guesses

- **That the rule for growth could be the same in a join.** We also dropped a join's pulls from its own sector, and halved its gossip. No launch showed any harm, nor did ordinary joins. But a newcomer in a loss of 22% lives on those lists, and its test failed on 13 and 36 rerolls of 16 and 40, for 4 and 9. It looked like chance on one seed. Counting the failures of both builds showed it, and it is 8 of 40 now.
- **That the copy could tune the pulls from a node's own sector.** Its doubles are never late. Only the whole simulator showed the 8 s.
- **That a liar can only put off its own list.** A network without sectors has six lanes in all, and no honest host there sets the flag. The lab's attackers never did either, so a second reader had them say Growing and Small in every Cookie. Among 300 nodes, on three seeds, the last of a launch then served after 35 to 37 s, for 25 to 28. Such a network now ignores the flag, and those runs are as without the lie. Attackers who crowd into the sectors of 2,400 nodes made it 41.6 s for 39.1, and a join's median 7.8 for 7.5, in one run.
- **That one sector is always little enough to do without.** Among 4 and 8 sectors, 6 and 7 joins of 150 in the learner's model drew liars for both lanes of one, and still waited after 12 s. A keeper is now waited for a second time only once a launch has been told, and none does. The copy is unchanged, and a padded first view among 1,600 nodes has 10.16% for 10.17. In a launch liars still keep such nodes for their 30 s: the last of 2,400 served after 37.7 s, for 31.6.

## What stands in the way

Three lists of each sector are 70 ms at those prices, and fewer would give liars room. About 60 more go to attackers, who answer first and say that the network runs. A newcomer can't tell that from a join until an honest keeper has answered, and to wait for one would slow every join by a round trip.
