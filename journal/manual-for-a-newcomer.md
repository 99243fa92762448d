# A manual that a newcomer can follow

## Problem

Since [it was last cut](short-manual.md), the manual had grown to 38,700 words. Each fix of a bug had added its exception to a page, and each limit on words had been met by packing clauses. A review found that the prose "is short, but needs the code to explain it". The goals were 25,000 words, a README of 1,100, and that a newcomer explains the gate, dealing and the floor from one page.

## Options

| Option | Verdict |
|---|---|
| Compress each paragraph | Not tried again. It is what made the riddles |
| Move the fine print to further pages | Rejected. A second text of the same rules would go stale as the first did |
| **Say fewer things, and leave the rest to the code's comments** | Chosen |

We expected to move much of how-it-works.md into package comments. But those of `reach`, `view`, `learn`, `freeze` and `poll` already held nearly all of it, so the page had been a second copy. Only `presence` and `peersampletest` gained text.

| Page | Words before | After | What left |
|---|---|---|---|
| README | 1,776 | 1,050 | Known issues that cost time but no fairness |
| How it works | 5,367 | 2,830 | Soundings, contests, marks, canvassing, the uplink's trials and the ration's arithmetic |
| Threat model | 3,636 | 2,300 | The arithmetic of quotas, and when an unreachable node is announced |
| Results | 4,449 | About 2,000 | [All figures of 0.7 and 0.8](earlier-figures.md#the-page-in-091). A missed goal that was not measured again keeps a sentence |

Three things were added, since the old page had taken them for granted. It never named the gate, or listed its states. It explained the floor in passing, as the usual value of another number. And it had no example, where one network of 1,000 prefixes now runs through the page.

## A new reader

A model that had seen nothing else of the project read how-it-works.md, and explained the floor, the gate and dealing back correctly, with worked examples. That is one reading, and no study of people.

It had to guess at 15 points. Most were a number without its base: the line's 70.5% of what, half of which seats, a third of which peers, and 48 answers over what time. Others were a rule without its reason, such as the 8 peers from one earlier round, or why a call that states no pace is served. And "the floor" changed its meaning midway, from the published number to the required one. Each now has a few more words. Nobody has read the mended page afresh.

## Figures that were measured again

These ran at draft 37, once each, and are in [the results](../docs/results.md).

| | 0.7 or 0.8 | Now |
|---|---|---|
| Streaks of 40 and 60 rounds, as a multiple of independent draws' | 3.9; 22 | 3.9; 23 |
| A cloud's share among 40 and 1,000 nodes | 3.2%; 2.0% | 3.0%; 2.0% |
| Its tenant's longest wait there | 7.6 minutes; 51 s | 9.1 minutes; 64 s |
| Snowman where all poll, over the known list's time | 1.02; 1.03; 1.01 | 1.03; 1.03; 0.96 |
| Where 30 of 600 poll | 1.09; 1.08; 1.03 | 1.11; 1.06; 1.12 |
| Neighbours of attackers who trade hourly, and every 10 minutes | 13%; 29% | 12.1%; 32.2% |

The seeds differ, and a cell of the smaller Snowman has only about 100 blocks, so we can't tell its 1.12 from chance. The hourly traders' 12.1% is 2.7 standard errors under the expected 14.5%. We did not trace that, and the threat model keeps the expected figure. The test prints it and then fails, since it looks for over 15%, which only its default of 10 minutes reliably gives.

### A failed run

`TestASignedFileReachesEveryNode`, with 1,000 nodes and seed 942015, failed. Its three files reached every node within 14.0 s, and the judge found every promise held. But the test also wants the network to halt once, when 35% of the honest prefixes are killed for the 50 s before the second file. In this run over half of the rounds were served throughout.

Our guess is that the loss now lies too near the line, which has moved from 74% to 70.5% since the scenario was written: the judge allows 2 minutes to stop between two thirds and 68%, and any time over that. A shorter run of the same seed fits that: the judge, which knows the true reach, put the loss in the band where a node may serve or refuse, and attackers got 9.7% in it. We ran no other seed. So this run does not show that a file ends a halt.
