# Nodes of a /16 with thousands of nodes can go unsampled for over 2 minutes

Open. It was a known limit, which a tester showed in the simulator.

## How it showed

Three of 2,500 nodes in one /16 went unsampled for 131 to 154 s (`lab/sim/testdata/crowd-2500.toml`, seed 7341). At f68a1dc the same seed starved ten, for up to 185 s. Why it was more was not traced.

An AS map makes such a crowd of a capped cloud: in a model of 50,000 nodes, 16 to 21% of its tenants starve if an attacker is in all of its /24s. The test has no map.

## Cause

A prefix has one share, however many nodes it holds. Each of these was due 9 to 16 samples in 2 minutes, so chance leaves some with none.

## What was tried

Those that starve are mostly due fewer samples by /24 than evenly. So all three contests of a tenure were ranked by host, which shares three samples of four evenly. On that seed 7 nodes starved, for up to 134 s, against 11 and 182 s without it. That is no cure, and halves what a volunteer is sure of beside fakes. It was not kept.

A third of the crowd's contests also have no entrant. Its own nodes, which are half of those that draw, are seldom called, and only a rare rank may enter from a list. So any host that a list names was let in, alone and together with ranking by host. These runs are of the same scenario with 2,100 nodes, a crowd of 1,000 and 5 minutes, on seed 7341:

| | Contests with no entrant | Starved | Longest wait | Challenges a second | Neighbours of fakes, of their due: mean; first percentile |
|---|---|---|---|---|---|
| **As it is** | 32% | 2 | 145 s | 25.0 | 1.07; 0.80 |
| Any listed host enters | Not counted | 1 | 156 s | 26.7 | 1.16; 0.79 |
| And every contest is by host | 5% | 0 | 99 s | 26.7 | 0.86; 0.56 |

The last also held on seed 7342, with 103 s. It was not run with the crowd of 2,500, nor on more seeds. It was not kept, since it breaks the promise that half of a prefix's samples go by /24: it takes from a volunteer beside fakes to give to a crowd. It also fails `TestContestsAreRareOutsideACrowd`, and leaves 65 of 500 unsampled in this bug's test.

Two more were not built. A node could avoid the hosts that it has lately seated, but in a large network it draws the crowd's prefix only once in ten minutes. Or a starving node could ask for a seat, which [was removed](../superseded/evenness.md) because fakes can ask too, and can pretend to seat it.

## What is left

For a large enough crowd none can exist, since a larger share for a crowd would be one for fakes too. At this size, nodes would have to agree on whose turn it is.

## Test

`TestChanceLeavesSomeOfAGreatCrowdUnsampled` shows the same shortage with one node and a crowd of 500.
