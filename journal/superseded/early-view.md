# Drawing the view early, and slices for whoever is behind

## Problem

At 50,000 nodes an empty disk served after 7.5 s, a good one after 5.0 s, and a node that joined just after the cold start after up to 33 s. The limits were 6, 4.1 and 20.
We logged each node's phase, memory and packets once a second, and sorted nodes by when they started.

| What the log showed | |
|---|---|
| A good disk has its proof after 0.6 s | It then waited 3 s for news, and only then drew its view, which takes 1.5 to 2 s |
| An empty disk needs seven round trips for its memory | One seed's slice gave 8 leads, those gave 64, and only those fetched the rest |
| A node that started at 30 to 40 s took 20 s at the median | No peer gave slices until it had served for 15 s without news, though all knew nine tenths of the network |
| A node under lies sent 30 to 40 challenges a second for 20 draws | Dead addresses outranked the live hosts of crowded prefixes, and came in unchecked |

## Joins

`liars` with a threefold flood, seed 1, one run each; the median and the slowest, in seconds.

| | Commit | Started at 20 to 30 s | At 30 to 40 s | At 40 to 50 s | At 50 to 65 s |
|---|---|---|---|---|---|
| 50,000 nodes, before | 18e30c7 | 20.4, 40.5 | 20.1, 32.7 | 14.3, 22.6 | 6.4, 16.7 |
| The first version of all the changes below | before 647e5d0 | 17.8, 34.3 | 11.5, 20.3 | 5.6, 15.2 | 5.1, 8.9 |
| 5,000 nodes in 4,000 prefixes with 10% churn, before | 18e30c7 | 11.5, 21.2 | 11.1, 17.8 | 11.0, 15.5 | 6.4, 16.1 |
| The first version | before 647e5d0 | 9.4, 22.1 | 6.9, 15.1 | 5.0, 9.6 | 5.1, 12.3 |

The changes went in together, so their parts are not known. [Results](../../docs/results.md#joining) has today's figures.

- **The caller says what it knows.** A peer gives a slice if it has a quarter more. That replaced the peer's guess at its own maturity. For it to have something to give, the hosts of an audited first-hand list now count as confirmed.
  Such a list passes with a few dead hosts, but a slice's hosts are not passed on, so a lie travels one hop further and no more. Memories were 1 to 2% dead after a cold start, as before.
- **Scouts are back, for a seed's slice only.** [slices.md](slices.md) found that they bought nothing. That was in a model of one node, where the wait for news hid them.
- **One ping for every list that would change the memory.** Pinging for every list added 30 router flows, and failed the test of those by one (580234c).

## When to draw the view

A prefix that enters the memory is offered the slots that it would have won, so a view can be drawn early and still end uniform. That is BASALT's stubborn search, and it seemed to make the wait free.

| The view is drawn | Commit | What happened |
|---|---|---|
| At the proof, always | not kept | Offers follow new prefixes, but not new hosts for dead ones. A memory that liars had poisoned was drawn at 73%, and served so after its repair |
| At the proof, if 85% of the memory answers | 647e5d0 | Fair, but the view's 315 draws are most of the estimate. One drawn at 97 of 112 prefixes stated 0.69 for 0.82. In a cold start, offers added over 100 handshakes |
| **Once the reach is 92%, or else after the wait** | 616311f | Little is then left to learn. A good disk serves after 3.9 s, and an empty one after 5.1 (5,000 nodes) |

While the view filled, a new prefix at first took all the slots that it was due, which is several in a network of under 420 prefixes. A model reader saw that attackers could then decline one seat and return for several,
and got 27% of a first view that way. One slot for all (8971d96) left a memory that doubled during the wait at 18%. So only a prefix that has missed a challenge is held to one.

The longest wait went from 6 to 8 s, since nodes of a cold start served knowing as little as 81% of 12,200 prefixes. In the first version the least was 91%.

## The stated reach

It had three special cases, and still failed a check: at the moment of a cut it rested on 30 draws that were picked for being low. Cuts from 72 to 25 prefixes in the gate's own model, 4,000 seeds:

| Estimate | Commit | Over 15 points out; over 10 |
|---|---|---|
| Settled draws, pulled toward the requirement | 18e30c7 | 47; 479 |
| **The larger of settled and open draws**, since open ones can only add answers | 9263d72 | 1; 155 |
| The same, and polling on draws 2 s old | not kept | 1; 54. But a slow link then always doubts, spends its polls, and took 24 s to notice a real cut |

Following a growing memory took three tries. Each of the first two passed most tests.

| Option | Commit | Failure |
|---|---|---|
| Take newly heard prefixes to answer like the rest | 647e5d0 | A wave of hearsay overstated the reach by 12 points. Only draws may speak |
| Cut the window short when the memory's size has changed | 9263d72, 616311f | The size changes when peers leave, which is when few draws answer and a short window is noisiest |
| **Size the window by its standard error**: 160 draws when nearly all answer, up to 560 | 580234c | |

A quicker estimate showed an old fault: its lag made a visit of 30 s look like one of 45, which raised the usual size. The usual size now goes by the latest draws when they are far under the estimate.

Another was hidden by luck. A new view counted its missing answers over all slots, and those seated later made up for 8% of them. So a node on a poor link served with a ninth of its answers still to come.

## Wrong guess: pings, not lists, spread a young network

A list names only hosts that its sender has pinged. So we reckoned that a rumour's growth depends on pings a second alone, and that half the lists with more pings would be as quick, and draw half the flood.
12,000 nodes in 6,100 prefixes, started within 15 s; those of the first 3 s. Not committed: the three differ in two constants.

| Lists a second | News that is pinged | Serves after, median | Pulls | Pings |
|---|---|---|---|---|
| **6** | 3 to 8 a list | 24.4 s | 236 | 1,659 |
| 6 | A fifth | 23.4 s | 229 | 2,623 |
| 3 | A fifth | 27.2 s | 185 | 2,473 |

For the first 8 s an honest list has 70 to 160 hosts, three fifths of them hostile, whatever is pinged later. So a cold start costs what it did: about 350 pulls for the earliest of 50,000.

## Weighed, not built

| Idea | Why not |
|---|---|
| Each node verifies one slice whole, by its own address, and gives only that | No hearsay at all, and by arithmetic half the lists in a cold start. But it is a key space, and costs 3 pings a second for good |
| Gossip in the padding of answers | No pulls, so the lab would send no flood. That gains on the measure and not on an attacker |

## What full size gave

Less than the quick runs, which had a threefold flood or no large prefixes, and ended before many peers had left. In `tessellate` at 50,000 nodes, from 6f0cc09 to draft 7, on different seeds; the median and the slowest:

| Good disk | Empty disk | Later join | Cold start | Heal |
|---|---|---|---|---|
| 5.0, 7.8 to 4.1, 11 | 7.5, 23 to 7.5, 22 | 7.7, 33 to 7.2, 29 | 29, 54 to 27, 49 | 3.4, 23 to 5.5, 27 |

[pull-flood.md](../pull-flood.md) has one cause. The other is likely, and not measured: a view waits for its missing answers, and can't tell a departed peer from a slow one. Counting those rightly lengthened that wait, and with it a heal.
A link's measured lateness could tell them apart, and is what to try next.
