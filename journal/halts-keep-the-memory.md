# A halt does not shrink the memory

## Problem

In a cut the living are silent too. Draws dropped them in the seconds before the gate had noticed, and went on dropping those that had never been proven. Attackers answer on both sides, so each such prefix added to their share after the heal. [Pings recalled the last 1,024](bugs/open/slow-return-among-many.md#recalling-the-dropped), but only at a node that hoped for a start under its floor.

## The rule

**When a node stops serving, it takes back the hosts that silence has cost it in the last 20 s. Until it has hope, each prefix then keeps its first host,** unless the memory has grown beyond what it was. That replaces the pings.

## Figures

One real core ran in the model, with attackers who tell every lie. It had served for 2 minutes, and half of the network was then cut off. These are the live prefixes that it lacked when it served again, in percent, as the median and the most of 11 nodes:

| Prefixes | A cut of 45 s | 110 s | 10 minutes |
|---|---|---|---|
| 300, before | 0; 0.7 | 0; 2.0 | 0; 0 |
| 2,000, before | 1.0; 1.8 | 1.9; 2.8 | 0.1; 0.2 |
| 12,000, before | 1.2; 1.5 | 2.6; 2.9 | 0.2; **11.0** |
| Any of these, now | 0; 0 | 0; 0 | 0; 0 |

Among 12,000, up to 1.4% were still missing a minute later. The heal after 10 minutes there takes 5.5 s, for 8.2. `TestANodeKnowsEveryLivePrefixAsItServesAfterAHeal` fails without the rule.

**It does not mend the slow return into a loss.** These are 328 nodes in each cell, among 100 to 12,000 prefixes, after half were cut for 2 minutes and 24 or 24.8% stayed lost. Cells are how many took over 45 s, and over 60:

| | Seed 72001 | Seed 73001 |
|---|---|---|
| The pings | 15; 8 | 9; 5 |
| Nothing is forgotten until the node serves | 26; 21 | |
| Nor until it hopes for its line | 9; 4 | |
| **Nor until it has any hope** | | 16; 6 |

The medians are up to 3 s shorter among 2,000 and 12,000, and 2 s longer among 300. The rest is within what the seeds differ by. Most of the slow ones are among 2,000, where a node has half the budget for soundings. That was not traced.

The second row shows why hope must end the rule: a small memory that sheds its dead needs far fewer tries. The last row differs from the third for networks too small to have a line under their floor, by argument.

## What lost

**Judging each silence 15 s late** was sketched in a study, and not built here. It changes every steady second, where taking back changes only halts. And a host that restarts would be forgotten just after it has announced itself.

**Keeping all hosts of a prefix** let liars fill its free places for as long as the halt lasted.

## The three ways to shed the dead stay

The same study proposed one rule for draws, renewals and fresh starts: a halted node reads every sector each 30 s, and drops the silent hosts that the reading does not name. It was not built, for these reasons:

- A reading is 39 lists among 12,000 prefixes, or about 15 ms with its flood. A whole heal is to take 22, and some reading would fall in most.
- Keepers name the dead for 150 s, and for longer where hosts seldom leave. So a reading can't tell who has just gone.
- A crowd also hides prefixes from nodes that serve.

Instead each of the three now needs evidence that it can help: [hosts that are shown to be hidden, or silence that could explain the halt](cheap-heals.md).

## A census's advice can be 5% low by chance

`TestAHaltedNodeAdvisesARightFloorOrNoneWheneverACrowdLeaves` failed in 2 of its 450 runs on 30 seeds. Nothing was hidden there. A halted node makes ten draws a second, so after 3 minutes its count is within 4%, and it then advises though a firm count needs 3%. Over 40 fresh seeds of those two cases, the first count that it advised by was 100.6 and 99.4% of the truth, with standard deviations of 2.2 and 1.6. The test's 5% is 2.3 to 3 of those.

To advise from the top of the interval would end that, and raise every such floor by 4%, which a network takes from the loss that it can bear. Neither the test nor the advice was changed.
