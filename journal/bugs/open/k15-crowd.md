# Nodes of a /16 with thousands of nodes can go unsampled for over 2 minutes

Open as a limit. Most of the shortfall [is mended](../../great-crowds.md): [two of this crowd starved](../../full-contests.md#results) on ten fresh seeds together, where four to seven did on each.

## How it showed

Three of 2,500 nodes in one /16 went unsampled for 131 to 154 s (`lab/sim/testdata/crowd-2500.toml`, seed 7341). At f68a1dc the same seed starved ten, for up to 185 s. Why it was more was not traced.

An AS map makes such a crowd of a capped cloud: in a model of 50,000 nodes, 16 to 21% of its tenants starve if an attacker is in all of its /24s. The test has no map.

## Cause

A prefix has one share, however many nodes it holds. Each of these was due 9 to 16 samples in 2 minutes, so chance leaves some with none.

## What was tried first

Those that starve are mostly due fewer samples by /24 than evenly. So all three contests of a tenure were ranked by host, which shares three samples of four evenly. On that seed 7 nodes starved, for up to 134 s, against 11 and 182 s without it. That is no cure, and halves what a volunteer is sure of beside fakes. It was not kept.

A third of the crowd's contests also have no entrant. Its own nodes, which are half of those that draw, are seldom called, and only a rare rank may enter from a list. So any host that a list names was let in, alone and together with ranking by host. These runs are of the same scenario with 2,100 nodes, a crowd of 1,000 and 5 minutes, on seed 7341:

| | Contests with no entrant | Starved | Longest wait | Challenges a second | Neighbours of fakes, of their due: mean; first percentile |
|---|---|---|---|---|---|
| **As it is** | 32% | 2 | 145 s | 25.0 | 1.07; 0.80 |
| Any listed host enters | Not counted | 1 | 156 s | 26.7 | 1.16; 0.79 |
| And every contest is by host | 5% | 0 | 99 s | 26.7 | 0.86; 0.56 |

The last also held on seed 7342, with 103 s. It was not run with the crowd of 2,500, nor on more seeds. It was not kept, since it breaks the promise that half of a prefix's samples go by /24: it takes from a volunteer beside fakes to give to a crowd. It also fails `TestContestsAreRareOutsideACrowd`, and leaves 65 of 500 unsampled in this bug's test.

Two more were not built. A node could avoid the hosts that it has lately seated, but in a large network it draws the crowd's prefix only once in ten minutes. Or a starving node could ask for a seat, which [was removed](../../superseded/evenness.md) because fakes can ask too, and can pretend to seat it.

### The first listed host that may enter

A list has one entry for each prefix, and spends it on the first host that it names, even if that host's rank may not enter. With 1,200 prefixes six ranks in seven may not. A node that is seldom called reads five lists for each contest, so by arithmetic about half of its contests are empty.

We gave the entry to the first host that may enter instead: `OfferHost` reports whether the rank passed, and `sift` marks the prefix only then. These runs are of the whole `crowd-2500`, at 0883b9b0:

| | Starved | Longest wait | Challenges a second | Neighbours of fakes, of their due: mean; first percentile |
|---|---|---|---|---|
| **As it is,** seed 9101 | 4 | 136 s | 25.9 | 0.86; 0.55 |
| The first that may enter, seed 9101 | 3 | 130 s | 26.1 | 0.95; 0.75 |

Three against four is within chance, so it was not kept. Empty contests were not counted, and may be a wrong guess: five of the six starved nodes that the runs name were due only 8 or 9 samples by /24, so the contests by host seem to make up too little for a full /24. The change also lets a hostile list enter a host every time, as it already can in a large network, and so would change nothing there.

A fifth place, for the best caller since the prefix's last draw, was not built. The nodes whose contests are empty are the ones that hear few callers.

## The largest crowd that can be covered

A prefix gets S samples in 2 minutes: nodes × samples a second × 120 / prefixes. No prefix-fair sampler covers more than S hosts, and to come near that, nodes would have to agree on whose turn it is.

With even, independent samples, each of N hosts is due m = S / N. Over T seconds, about N × exp(−m) × (1 + m × (T − 120) / 120) of them wait for over 2 minutes. For 50,000 nodes and 12,222 prefixes, a tenth of them hostile, that gives:

| Rounds a second | S | Largest crowd of which one is expected to starve in 340 s | In a day |
|---|---|---|---|
| 4 | 39,000 | 3,500 | 2,300 |
| 20 | 196,000 | 15,300 | 10,500 |

## What is left

For a large enough crowd no cure can exist, since a larger share for a crowd would be one for fakes too. Each of a crowd of 2,500 is due 15.9 samples, so the formula expects 0.01 to starve in a run, or 0.04 if half of the samples go by /24.

Going by the long waits of five runs, we now leave 0.2, and [ten runs counted 0.3](../../great-crowds.md#five-more-seeds-miss-the-requirement). The former is what a due of 12.6 would give, so about four fifths of the prefix's samples count, where three fifths did. The largest crowd at four rounds a second is then about 2,800, against the table's 3,500.

Hostile crowds alone [no longer take its marks](../closed/hostile-crowds-take-marks.md). But among 1,200 of them one honest list in 150 marks it, and every hostile list can mark a dead host of it. At a node that nobody calls, 30% of its samples then go to a host new to its seat, against 59% without the lie. The cure would be for a pull to say which crowds it wants. A brief pull has room for four, of about 70 that may need a host, and earlier releases refuse a longer one. That was not built.

A seat has at most four hosts. So the table's second row is out of our reach: at 20 rounds a second the crowd grows only as the draws do.

## Test

`TestChanceLeavesSomeOfAGreatCrowdUnsampled` shows the same shortage with one node and a crowd of 500, each due nine samples. `TestEachSampleOfAGreatCrowdsSeatGoesToAnotherHost` keeps what was mended. `TestLiarsAmongHostileCrowdsLeaveAGreatCrowdItsMarks` shows that attackers can undo a part of that.
