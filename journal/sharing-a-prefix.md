# Sharing a crowded prefix both ways, and dealing by prefix alone

This replaces the second half of [contests.md](contests.md).

## Problem

150 honest nodes on the ports of one address starved: 99 went over 2 minutes without a sample, the longest for 496 s (`one-address`, seed 1, db8106c). Their prefix had 160 samples for each.

We first blamed the ranking by /24. But by /24 each was still due 53. The cause was the rule that keeps loud fakes out of contests: a /24 may enter one only twice in a long while. All 150 shared those two entries,
so nearly all their samples went to the few that happened to hold places in memories.

## Options

| Option | Verdict |
|---|---|
| Half of the memory's places by /24, and half by host | Argued, not built. A host of a crowd of 100 in a network of 300 would hold three places in all, and none at one time in twenty. Places last, so that host starves for good. It also halves the places of the neighbours of fakes. |
| One place for the latest caller | Argued, not built. It leaves no holes, but gives a node that is due 40 samples only 2.5 seatings in 2 minutes. |
| A limit on entries for each host, not each /24 | Argued, not built. 200,000 fakes would fill any bounded filter. |
| **Contests that alternate: by host with no limit on entries, and by /24 with it** | Built, 07ed781. Ports are free, so an even share can't be defended against fakes in the same prefix anyway. The half by /24 still is. |

A contest costs a handshake, and db8106c held them only where the memory's ranks suggested a crowd. That test could not see every crowd, and had a second rule for the holder's own /24.
Both went for one bar: a host may enter only with a rare rank, chosen so that it gets into about one contest a second in the whole network. A small prefix then seldom has an entrant, a crowd always has, and nothing detects anything.

One run each:

| | db8106c | Alternating contests |
|---|---|---|
| `one-address`: starved; longest wait | 99; 496 s | 0; 44 s (6 minutes, 07ed781) |
| Challenges a node and second there | 25.4 | 24.0 |
| `tessellate`, 800 nodes, 200 s: challenges a node and second | 34.0 | 30.0 (with the other changes up to 037c6de) |

[Results](earlier-figures.md#crowds) has the five fresh seeds.

## The crowd of 2,500

Each of its hosts is due 16 samples in 2 minutes at best. Half of all seats are at nodes of the crowd itself, which hear few callers and so hold few contests by host. `crowd-2500`, seed 11, one run each:

| | Starved | Longest wait | Neighbours of fakes, of their due by /24 |
|---|---|---|---|
| Alternating contests, without `drownedOut` | 3 | 123 s | 0.30 |
| And twice the entries, with a contest's leader relayed even when its /24 is loud (not committed: two lines) | 1 | 128 s | Not comparable |

One against three is within chance, and the second costs handshakes in every small network. So we kept the first, and the goal of none is missed.

The neighbours of fakes pay for the even half: they get about half of what they did. `drownedOut`, which asked them to call more, had bought 0.05 of their due and was taken out. That was [a mistake](whole-memories.md). `RarelyOutranks` stays, since by arithmetic
a neighbour would otherwise hold a third of the places that it can win, not two thirds. We did not measure that.

## Keys

A round took each key once. That looked like a defence, but attackers have a key for each address, so it only ever skipped honest hosts: nine dual-stack hosts beside one attacker drew 20% hostile.
Rounds are now dealt by prefix alone, which removed one of two hand-made hash tables. We tried a Go map for the other (07ed781): `Sample(20)` went from 4.6 to 6.5 µs, so the table is back.

A node still never returns its own key. We weighed returning clones, since they are other machines. But a client would be handed its own ID. So clones count as silent prefixes to each other, the floor bounds what that can do, and `status` names the cause.
