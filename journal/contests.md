# Which host of a prefix

## Problem

Two attacker addresses in an honest node's /24 starved it for 477 s, and neighbours of fakes got under half their due. Four mechanisms worked on evenness inside a prefix: begging, shouting,
crowd detection and shared seats. Begging needs feedback, and fakes can forge that by pretending to seat a node. The memory kept the latest host that it heard of, which is the loudest.

## The rule

BASALT's own: whatever is heard of is ranked under a secret seed, and being heard of again changes nothing. The memory keeps a prefix's four best-ranked hosts. Three times in a tenure, the best outsider that
has been heard of is ranked with those four for the seat. No node needs to know whether it is sampled, and nothing counts crowds.

That rule is exact only for hosts that have been heard of, and fakes can call every node while an honest node calls 20 a second. The rest of the work was to get it heard.

`neighbours` and `flatter` under a flood, seed 1, one run each. The share of their due is that of honest nodes with a /24 each in a /16 full of fakes.

| Step | Commit | 1,500 nodes | 7,000 | 14,000 |
|---|---|---|---|---|
| Ranked places and contests | 27bae25 | 0.21 | | |
| A /24 enters a contest only on its turn; a caller is wanted where it would win a rare place | 3527621 | 0.78 | | 0.16, **one starved** |
| A caller is wanted as often as its prefix's other turns are used up | 441dd3a | | | 0.21 |
| Every host of a crowded prefix in a list is heard, not only the first | | | 0.55 | |

`next-door` went from waits of 477 s to 8 s, at 1.05 of the due. [Results](earlier-figures.md#crowds) has the largest runs.

## Wrong guesses

- **That ranking makes loudness harmless.** It does over a long time, but a contest lasts 6 s. Loud fakes brought 68 entrants to each, and took three quarters of the prefix's samples. Turns mended that.
- **That relaying was too weak.** It was strong enough. But a list was read for one host of each prefix, and twenty fakes of the same prefix stood in it.
- **That one rule would make shouting unnecessary.** A drowned-out node still pushes more. What went is its judging that itself: the receiver asks, from turns that it keeps anyway.

## Weighed, not built

| Idea | Why not |
|---|---|
| A public rank, so that a node can call just those who would keep it | Full coverage for a few packets, but a scan of the memory and a ping for each place, and the choice becomes predictable |
| A rank that changes every few minutes | Newcomers to a crowd would catch up sooner. Neighbours of fakes would never pass a quarter of their due |
| Entering unproven callers in contests, to save the push | Forged sources could win every contest |

## Cost, and contests only in crowds

Contests in every prefix of over four hosts added up to half to a node's handshakes, though a host of a small prefix is seated hundreds of times in 2 minutes without them. The memory's ranks tell a crowd at no cost:
a place goes to the best subnet and the best address in it, so the product of the two ranks is about the host's share. That is crowd detection again, but with no state and no feedback to forge.

| Contests are held | Commit | Library benchmark | 1,500 nodes in 300 prefixes, every lie: challenges a second; neighbours' share of their due |
|---|---|---|---|
| Wherever there is an outsider | 580234c, 258de24 | 28.2 µs, 0.75 packets | 39.3; 0.74 |
| If all places have rare ranks | 0042ae2 | | Not run: one crowded /24 among a few others would be missed |
| If any place has | ee6432a | 25.2 µs, 0.65 | 32.3; 0.75 |
| **That, or among the holder's own /24** | draft 19 | 24.5 µs, 0.65 | |

A model reader found why the last is needed: the proven host keeps its subnet's place whatever its rank, so a /24 of 250 among three others looked crowded at only a tenth of the nodes.
We expected the third to starve an honest node beside two fakes among 30 hostile subnets. It waited at most 25 s, against 12.

## Left

An honest node among hundreds of fake addresses in its own /24 finds that /24's turns always taken. It then has only the places that it wins by calling, which at 50,000 nodes grow by about 2% of its due a minute. We did not run that case.
