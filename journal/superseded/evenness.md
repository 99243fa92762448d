# Evenness inside a prefix

## Problem

A prefix gets 83 seatings a second at 50,000 nodes, whatever its crowd. Chance alone would leave 2% of a crowd of 2,500 unseen for 2 minutes. And an honest node in a hostile /16 is one of
256 /24s, of which the others call everybody all the time.

The first design answered with packets: a newcomer pushed to 600 peers, a crowd member after nearly every draw, and a beggar pinged up to 100 peers a second. Counting them showed 4 pushes a second
from the mean node, each of which also earns its receiver 100 flood packets. It rested on feedback, too: fakes that pretend to seat a node (`flatter`) stop its begging, and no test tells their
challenges from honest ones.

## What was chosen

- **A crowded slot gives each sample to a different host.** The drawer finds crowds itself, by how often gossip names hosts that a prefix has no room for, and takes the guests from its memory.
  That needs no packet from the crowd and no feedback. It replaced begging by ping, and guests for announcing.
- **Push only where it would be relayed.** A challenge asks, and the answer says `Wanted`.
- **Relay only callers that were unknown,** in a pull as in a push. A well-known host then gains nothing by calling.
- **Begging stays,** for one sample of a tenure. At 5,000 in a prefix a node gets 8 samples in 2 minutes, which chance alone does not cover.

Guests taken from callers were only reasoned about: a third of all nodes live in crowded prefixes and hear too few callers, so about 55% of the places would fill, and fakes would take those of their own prefix.

## The steps

25,000 nodes for 5 minutes, seed 101, one run each: a flattered crowd of 1,900 (as tight as 2,500 of 50,000), 32 neighbours of fakes, ghosts, poison, aimed poison and a tenfold flood.
Pushes are announcements a second from the mean node, from a throwaway counter. "Half" is the share of nodes with half their due, before the allowance for noise. The last four rows have the newer way of joining.

| Design | Pushes: first minute, from the third | Starved | Half | Neighbours, of their due | Mean hostile |
|---|---|---|---|---|---|
| The first (964f42e) | 10.6, 4.0 | 82 | 92.0% | 1.01 | 10.23% |
| Shared seats; no push to a peer that knows the node | 3.1, 0.5 | 0 | 91.3% | 0.48 | 10.32% |
| And a pull is news like a push | 2.9, 0.8 | 0 | 98.5% | 0.59 | 10.28% |
| The same, with rings of 128 callers and 96 replacements a list | 2.8, 0.9 | 0 | 99.1% | 0.60 | 10.29% |
| `Wanted`, and a third ring with one caller for each prefix (84ad1f4) | 1.2, 0.7 | 3 | 99.6% | 0.78 | 10.31% |
| A newcomer spends its whole budget; a beggar displaces the spare guest (6898db3) | 2.6, 0.9 | 6 | 99.3% | 0.59 | 10.28% |
| Crowds may push in their first 2 minutes (82642d4) | 4.2, 1.6 | 3 | 98.8% | 0.57 | 10.28% |
| The same without the third ring | 3.6, 1.4 | 6 | 99.2% | 0.60 | 10.22% |

The third ring was meant to keep a flood from washing mid-sized prefixes out of the lists. It showed no gain, and took room from slot holders, so it went (33ff75c). That commit also has crowds push less.

| At 33ff75c, 50,000 nodes, 5 minutes, seed 202, tenfold flood | Pushes | Starved (longest wait) | Half (with the allowance) | Neighbours |
|---|---|---|---|---|
| 2,500 in a prefix, flattered, with ghosts and poison | 2.8, 1.3 | 0 (116 s) | 97.0% (99.6%) | 0.44 |
| 5,000 in a prefix | 2.7, 1.2 | 1 (122 s) | 97.6% (99.8%) | 0.42 |

In `tessellate` at 5,000 nodes (10 minutes, seed 303), pushes fell from 6.8 to 1.7 in the first minute, and from 1.4 to 0.2 later. The benchmark's packets fell from 0.74 to 0.55 a sample.

## Two rivals

`PEERSAMPLE_RIVAL=NAME` at 4452cd5. 5,000 nodes, a crowd of 2,400 (as tight as 5,000 of 50,000) and 32 neighbours, 5 minutes, seed 101, one run each.

| | Starved (longest wait) | Begging pushes a second | Unluckiest hundredth, of its due | Neighbours |
|---|---|---|---|---|
| Guests, and the latest hearsay | 0 (111 s) | 0.39 | 0.47 | 0.74 |
| `prefer`: a beggar wins its prefix's next draw | 0 (111 s) | 0.64 | 0.50 | 0.67 |
| `rank`: hosts are kept by a rank that changes each minute | 0 (105 s) | 0.41 | 0.48 | 0.69 |

We had reasoned that both would be clearly worse. At this size neither is. They gain nothing either, and need a table or a clock in the memory, so both were removed.

## Wrong guesses

- **That nobody need push in a cold start.** Flattered neighbours then waited up to 149 s for a first sample: fakes use all their turns in the first minute.
- **That neighbours kept most of their due at 84ad1f4.** The latest guest went first there, so a fake beggar lost its sample by answering fastest. A slower fake would not have.
- **That pushing helps a crowd.** It uses up the turns of each /24 sooner. The /24s are then even, as promised, and a node that shares its /24 with 18 others gets half the mean.
- **That the chi-square test found prefixes missing from memories.** Over 30 minutes at 10,000 nodes (`flood-10`, seed 404), settled nodes knew 99.985% of lone prefixes, yet p was 3e-8, and lone
  prefixes got 0.3% *more* than crowded ones. The judge left out samples of peers that had gone, 0.27% of all, and a prefix with one steady node has none of those. Allowing for their mean takes
  chi-square from 2,892 to 2,681 over 2,491 prefixes. With five times the churn (2,500 nodes, 7 minutes, seed 505), counting those samples took p from 0.001 to 0.92,
  and lone against crowded from 1.013 to 1.000.

With that fix (2b37852), three runs of 30 minutes at 10,000 nodes gave p = 0.89, 0.59 and 0.30; two of the same seeds without it gave 4e-5 and 5e-12.

## Left

- **Neighbours of fakes get 0.43 of their due at 50,000 nodes, down from 0.64.** None starved. Fakes that beg take a quarter of the prefix's samples, and hostile lists name only fakes.
  A higher `shoutRate` should buy some back, but every member of a crowd would push more too.
- **A flattered crowd of 2,500 is at the edge,** and only short runs were made. As turns run out, its fullest /24s get about 8 samples a node in 2 minutes, so a long run should starve a few.
- The judge measures noise for each handshake, so it understates that of a prefix whose seats are shared.
