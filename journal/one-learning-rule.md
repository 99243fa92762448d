# Learning by one rule

## Problem

Slices copied a peer's memory, so they needed a notion of a *confirmed* host. A review found three roads to it without an audit: a restart, the loss of a neighbour in the prefix, and one liar saying the same thing twice.
A disk was loaded as fact, so a mostly dead one took 6 minutes to serve. And the crawl was the largest part of a cold start's peak, which limits how many nodes a core carries.

We could have guarded each road. We looked instead for a design without the notion.

## Options

| | The idea | Where |
|---|---|---|
| Slices | Fetch the memory in 256 buckets; fall back on first-hand lists among young peers | db8106c; removed in 037c6de |
| One rule, 12 pulls a second | Name only hosts just heard from; take a list if a few answer; pull from those | A reviewer's prototype on db8106c. It was run, and not committed |
| **One rule, paced** | The same, at a pace that follows the network's size, and doubles only among peers that have caught up | From 037c6de on |

All runs are `liars` with a floor of four fifths, seed 11, one run each. The flood follows honest gossip, a hundred packets for one, so gossip is most of the peak.
Peaks are for each node in the busiest 10 s, counted by a temporary patch to the simulator. "Received" leaves out the flood.

| 600 nodes, 535 prefixes, a hundredfold flood, a split | Slices | Prototype | Paced, first form | Paced, ae401bc |
|---|---|---|---|---|
| Peak of honest gossip received | 126 | 92 | 57 | 35 |
| Peak sent; received | 4,920; 3,266 | 3,571; 2,298 | 3,644; 2,511 | 2,401; 1,525 |
| Gossip a second in the heal's first 5 s | 9.6 | 10.0 | 4.7 | 4.0 |
| Received until serving, with the flood | 28,843 | 22,902 | 13,820 | 10,281 |
| Cold start: median, slowest | 17, 36 s | 23, 40 s | 23, 39 s | 24, 41 s |
| Later join, median | 5.8 s | 8.5 s | 7.9 s | 11.5 s |

| 14,000 nodes, 6,050 prefixes, a threefold flood | Slices | Prototype | Paced, first form | Paced, 324b0ae |
|---|---|---|---|---|
| Peak of honest gossip received | 137 | 257 | 80 | 98 |
| Peak sent; received | 2,647; 2,316 | 2,560; 2,291 | 2,075; 1,875 | 2,114; 1,835 |
| Cold start: median, slowest | 20, 46 s | 28, 49 s | 35, 57 s or more | 24, 45 s |

The second and third columns also lack the early drawing of a view, and the offering of new prefixes to it. The last also has the other changes of its commit: a first view that is paced and takes 2 s longer, no burst of proving pings, and fewer pushes.

We chose the paced rule. It is as quick as slices for the slowest node of a large start, its peak is lower, and hearsay has one way in. The price is in the ordinary cases.
A join takes about twice as long and twice the pulls, and a restart with a good disk is now an ordinary join.

## The disk

| Option | Verdict |
|---|---|
| Audit the disk as one list, or in pieces | Not built. A settled memory is already a sixth dead, and the floor leaves a fifth. A disk that just passed would have to be repaired, which is slower than learning afresh |
| **Ping 8 saved hosts a second, and crawl from those that answer** | No disk can be worse than none, since nothing enters without an answer. The tests have 180 dead prefixes for each live one, poison, and attackers alone |

## What failed

| Idea | Result |
|---|---|
| A lead's worth counted when its list arrives | Seven hostile seeds name the same hosts at once, and filled the queue of leads. Joins took over 20 s. Worth is now what the memory gains |
| The pace only while a tenth of a list is news | In a cold start news hovers at that share, so nodes kept falling back to one pull a second: 57 s. Until a node serves, nine new prefixes keep the pace |
| Ending the crawl at the proof | With half the prefixes hostile, a node served knowing two thirds of the others, and drew 54% |
| Deleting the rule that new hosts are news to an outdated memory | After a long split a node knows every prefix by a host that has left, and took over 60 s. The rule stays, in `isNews` |
| Four tries for every audit until the proof | Dead addresses got about 30 pings a second more. Only a list that came slowly now gets them. With 36% loss and 2.5 s round trips a join takes 29 to 44 s, where slices took 79 s or more |
| Two pulls a second at least | In 535 prefixes, 2 s off the slowest start for 30% more packets |
| Earning 4 pulls for a list, not 2 | 1 s off a join, for a third more pulls |

## Wrong guesses

- That the newest nodes, whose lists are short, would be poor leads. In a model without packets, sending half of the pulls to slot holders was slower, since a young node's holders are largely hostile.
- That more audit pings would spread new prefixes much faster. In that model twice as many gained 0.4 s. Passing on audited hearsay gained 3.4 s, and is the fault that we set out to remove.

## Left

The designs were not compared at full size. The chosen one was then run at 50,000 nodes, for the first 75 s of `tessellate` at 47ca8cc: 23.1 s at the median and 48.8 s for the slowest, where slices had taken 55.7 s. The goal of 45 s is missed.
A later join takes 14.4 s at the median among 4,000 nodes (0bfe947, seed 14), of which 4.5 s is the first view.

A node that has settled gives each prefix one whole list in 10 minutes, so a newcomer in a crowd gets half lists from many peers.
