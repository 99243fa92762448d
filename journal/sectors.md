# Learning by sectors

## Problem

In a cold start among 12,000 prefixes a node received 49,000 packets until it served. Nine tenths were the flood, which follows the honest gossip, and that was 275 pulls where 34 lists hold the network.
`sim --ledger` showed two causes. A third of the lists came before the network could meet its floor. The rest were coupons: random first-hand lists must cover a network three times over to name 95% of it.

A restart threw its disk away, and a cut started a crawl as hard as a launch's.

## Options

Only the last was built here. The others are arithmetic, or an earlier prototype.

| Option | Lists until serving | Why not |
|---|---|---|
| Random first-hand lists, timed perfectly | About 120, for 92% | Misses half of the packets. Late arrivals spread only through the pings that it would save |
| A filter in the pull | No fewer | 9,300 bits hide two thirds of the news, so it pays only if the sender has heard from over 1,000 hosts |
| Second-hand lists, with a filter | About 55 | Ghosts are let in at each node, and real prefixes only once. Both then spread at one rate, so ghosts outnumber the news three to one. [slices.md](superseded/slices.md) met the same epidemic |
| Hearsay for two hops | About 60 | Gives up the one rule, and needs a grade for each host |
| Several lists for one pull | As many, for a third less gossip | Sells more bandwidth to a flood of pulls |
| The seeds' memories in pages | 57, in a prototype | 75 of 50,000 nodes were late, and the busiest seed got three times the packets |
| **Each node keeps one sector first-hand** | **About 80 honest ones** | Chosen. Slices, without their hearsay |

First-hand lists overlap because nobody chooses whom to hear from. If each node makes a point of hearing from one fortieth of the prefixes, forty lists cover the network, and the rule stands: a node names only who has answered it.
The same pings tell it the network's size, which no list could, so it knows when a sweep is worth making.

## What each step gained

Means for a cold start among 12,000 prefixes, one run each. Rows with a threefold flood give no packets. The new gate is in all but the first row.

| | Honest gossip | Packets in | Median, slowest |
|---|---|---|---|
| b3da1c1 | 384 | 49,100 | 23.4, 45.2 s |
| Sectors, beside the old queue of leads | 184 | 24,500 | 26.4, 55.6 s |
| No leads while sectors are unread (threefold flood) | 159 | | 24.9, 50.7 s |
| Twice the old pace, and seeds asked less (8 seeds) | 161 | 22,100 | 24.4, 52.6 s |
| No rests while joining; earned pulls end with the news (8 seeds) | 158 | 21,700 | 23.9, 52.0 s |
| A node near its floor crawls on after it serves | 166 | 22,500 | 24.0, 51.9 s |
| A sweep after 30 s at the latest; an audit gets time before a second keeper is asked (8 seeds) | 165 | 22,400 | 24.2, 51.9 s |

The last row takes a later join from 9,900 packets to 7,400. With 8 seeds b3da1c1 took 49,600, and its busiest seed received 1,440,000 in 70 s, against 910,000 in 75 s now.

## Beside b3da1c1, and the limit

`prefixes-12000.toml`, seeds 7001 and 7002.

| | b3da1c1 | 299fd14 | Limit |
|---|---|---|---|
| Cold start: packets in; pulls; pings | 49,100; 275; 2,950 | 22,500; 128; 1,800 | 7,500; 34; 36 |
| Live prefixes known when it serves: median, least | 96.5%, 88.5% | **91.7%, 82.4%** | |
| The same after three minutes | 97.8%, 92.7% | 98.2%, 96.4% | |
| Later join: seconds; packets in | 14.4; 21,900 | 13.8; 9,900 | 4 |
| Restart with a good disk | 14.0; 24,800 | 5.8; 4,700 | 4 |
| Gossip in the worst 5 s of a cut (serving: 11) | 79 | 12 | 11 |
| Busiest seed, packets in | 1,850,000 | 1,050,000 | |

Of some 80 honest lists in a launch, 40 are the sweep, 18 keep up with the node's own sector, 10 are gossip during the sweep and the proof, and the rest are seeds and second tries. Each is counted twice, as the keeper receives the pull.
Hostile keepers get another 45 pulls, and their audits are a third of the pings.

The prices are 2.5 pings a second for ever at a node that others can reach, 600 more lines, and a memory that lacks the last arrivals of a launch for half a minute.

## The disk and the cut

A disk is hearsay, so it is audited as a list is. In the one-node model at 5,000 prefixes, over 24 seeds:

| Disk | Median, worst |
|---|---|
| Empty | 8.5, 10 s |
| A quarter of the hosts moved; taken if a quarter of 64 pings or fewer are silent (30 seeds) | 8.25, **15.5 s** |
| The same, and renewed at once unless an eighth or fewer are | 6.75, 13 s |
| **The same, with a twelfth** | 6.75, 9.25 s |
| A third moved; a third ghosts; poisoned; only attackers | 8.75 s at most, 10.5 s |

For two minutes after it stops serving, a node pulls once a second as before. What it lacks is out of reach, so a crawl could only buy flood.

## What failed

| Idea | Result |
|---|---|
| Counting the hosts of a sector's list | By reading: a hostile keeper pads it with spare hosts. Prefixes are counted |
| Following leads during a sweep | A sector's list leads back to that sector. Nodes read some sectors eight times |
| Pulling only from its own sector while a node waits | A node that knew only attackers there stayed among them for over 30 s. It follows leads until its sector is larger than attackers could make it |
| Every node keeps a sector | A node behind a NAT held 237 flows, where 225 are allowed. One that can't be reached keeps none, nor does one in a network of under four sectors |
| Telling a sector of a newcomer by pinging back | Not built. Forged pings would use up any budget for it |

## Wrong guesses

- That a later join would take 6 s. It is three chains of ping, pull and audit, and peers that serve answer only every 750 ms. The proof then takes 5 s.
- That a faster sweep would save lists. It found the other keepers further behind, and read more sectors twice.
- That the table's look-ups needed a new index. They were mostly cache misses, one for each host of each list and each push of the flood, so they fall with those. The fresh pages were the garbage of sifting lists.

## Left

A quarter of the packets would need fewer than 45 honest lists, and the sweep alone is 40. Several lists for one pull would halve the gossip again.
Sectors are public, so attackers can crowd into a few and pass their own hosts off as the whole. That hides a twentieth of the network from a newcomer until gossip comes round, and moves no share that the floor does not bound.
