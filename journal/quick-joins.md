# Learning a running network in five round trips

[reading-twice.md](reading-twice.md) has since replaced this rule. It amended [sectors.md](sectors.md). [quick-starts.md](quick-starts.md) has the first view.

## Problem

A newcomer took 5 to 6 s to learn 12,000 prefixes. It made six round trips in a row to peers that rest, and then spread its sweep over 5 s, as a launch needs. A seed's list was its own sector, with room for only a few hosts of the others.

## The critical path

| Round trip | Seconds, in the model |
|---|---|
| Ping a seed, for its cookie | 0.75 |
| Pull its sector, and a random list too | 0.75 |
| Audit the sector, which shows that the network runs. Meanwhile ping two hosts of each sector from the other list | 1 |
| Pull all those keepers | 0.75 |
| Audit their lists | 1 |

That is 4.25 s, and the first view takes 2.25 more. A real daemon serves after 6.0 s, so **the goal of 5 s is missed among 12,000 prefixes.** It is met among 24 and 600, which need no keepers.

## Options

Medians of 24 joins in the core's model, without liars and with, at 5528ee21.

| | Seconds | Packets |
|---|---|---|
| The paced sweep | 7.75; 9.0 | 1,480; 2,230 |
| One keeper of a sector at a time (66bd2adb) | 6.75; 7.0 | 1,600; 2,270 |
| **Two** | 6.5; 7.0 | 2,120; 3,150 |
| Two, and drawing from 88% of the network | 6.25; 6.75 | 2,110; 3,140 |
| Two, and drawing as the lists arrive: a bound, see below | 6.0; 6.5 | 2,230; 3,320 |

One keeper is simpler and a third cheaper, and the model hardly tells them apart. But its keepers are all old and its hosts all alive. Under `tessellate`'s attack and churn, 3,000 simulated nodes took 7.5 s from an empty disk and 8.8 s for a later join, against 7.0 and 7.8. A real daemon took 6.4 s for 5.9, with 3,000 packets for 3,800. Two won for their margin, and **a join costs a third more packets than in 0.8.2.**

Passing over a keeper as soon as its list is seen to be short, and not after its audit, took the worst of 24 joins from 9.0 to 7.5 s. Keeping six keepers at hand, for two, gained nothing.

## Hostile seeds choose the keepers

Seven seeds of eight are hostile and answer first, so the first keepers are theirs. Each names its sector's attackers and just enough honest hosts for the floor. The node then draws from 82% of the network, and a first view lasts long.

| Attackers' share of a newcomer's first 10 s, among 3,000 prefixes with a third of the peers far; they hold 10.0% | Empty disk | Later join |
|---|---|---|
| The old rule, with late lists and timed answers too | 11.19 | 11.27 |
| The quick sweep (d670fc0a) | 10.76 | 10.44 |
| **Waiting for 97% of the size that peers state,** for up to 10 s | 10.18 | 10.19 |

A join under that attack takes 9.2 s. [Lists that are padded with the dead](bugs/closed/padded-lists-bias-a-first-view.md) still gained.

## Drawing as the lists arrive

Each new prefix could be drawn at once, with the chance that it will have in the whole memory. Those draws are uniform as a set, but not in any part, and the gate judges every run of them. So that needs a second kind of proof.

We measured only what it could gain at best. The node began its sprint at 35% of the network, counted those draws as if from the whole, and served at 97%. That is unfair, and was not committed. It gained half a second, since the lists all arrive within about one.

## Weighed, not built

| Idea | Why not |
|---|---|
| Pulling the keepers before a sector's audit | 0.4 s. Hostile seeds could then have every node of a launch sweep in vain |
| Taking a list while its audit runs | 1 s. Fifteen lying lists would make a third of the memory dead |
| Letting the draws be the audit | Lists would pass by lucky draws, which would then inflate the count |
| Shorter steps for a newcomer | About 0.3 s, since a resting peer absorbs two of the five waits |
| Lists from eight random keepers, as a test of the memory | Attackers who thin only some sectors pass it, and keep half of their gain |

## Wrong guesses

- That the study's four changes would replace stages of `learn`. A launch still needs the paced sweep, and a network without keepers the crawl, so the package grew by about 190 lines.
- That draws would have to be made up for prefixes that come late. With two keepers the memory goes from a third to whole within a second.
