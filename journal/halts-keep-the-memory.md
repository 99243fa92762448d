# A halt does not shrink the memory

## Problem

In a cut the living are silent too. Draws dropped them in the seconds before the gate had noticed, and went on dropping those that had never been proven. Attackers answer on both sides, so each such prefix added to their share after the heal. [Pings recalled the last 1,024](bugs/open/slow-return-among-many.md#recalling-the-dropped), but only at a node that hoped for a start under its floor.

## The rule

**When a node stops serving, it takes back the prefixes that silence has cost it in the last 20 s. Until it has hope, each prefix then keeps its first host,** unless the memory has grown beyond what it was. The pings stay, for older drops.

## Figures

One real core ran in the model, with attackers who tell every lie. It had served for 2 minutes, and half of the network was then cut off. These are the live prefixes that it lacked when it served again, in percent, as the median and the most of 11 nodes:

| Prefixes | A cut of 45 s | 110 s | 10 minutes |
|---|---|---|---|
| 300, before | 0; 0.7 | 0; 2.0 | 0; 0 |
| 2,000, before | 1.0; 1.8 | 1.9; 2.8 | 0.1; 0.2 |
| 12,000, before | 1.2; 1.5 | 2.6; 2.9 | 0.2; **11.0** |
| Any of these, now | 0; 0 | 0; 0 | 0; 0 |

Among 12,000, up to 1.4% were still missing a minute later. The heal after 10 minutes there takes 5.5 s, for 8.2. `TestANodeKnowsEveryLivePrefixAsItServesAfterAHeal` fails without the rule.

**It does not mend the slow return into a loss.** Here half were cut for 2 minutes, and 24 or 24.8% stayed lost. Cells are the medians in seconds, and how many nodes took over 45 s and over 60, on the fresh seed 75001:

| Prefixes; nodes | Before | Now |
|---|---|---|
| 300; 242 | 18 and 20; 4; 0 | 18 and 20; **17; 1** |
| 2,000; 242 | 16 and 19; 30; 19 | 15 and 18; 24; 16 |
| 12,000; 82 | 18 and 21; 2; 1 | 16 and 16; 1; 1 |

So it costs a small network some time near its line, where a memory that has shed its dead needs far fewer tries. Most of the slow nodes are among 2,000, where a node has half the budget for soundings. That was not traced.

## What lost

**Forgetting nothing until the node serves** left 21 of 328 nodes refusing for over a minute in such returns, for 8. Some among 100 to 2,000 prefixes did not serve in 3 minutes.

**Doing without the pings** ([the patch](finds/halt-without-recall.patch), against the code before this rule) was as good in all of the above. But a node among 700 prefixes, in a loss of 23% and with attackers who trade prefixes, served 23% of its rounds for 62%. It had dropped those while it served, and no list named them.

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

**A suggestion is now never under what a firm count's interval would allow:** it goes by 97% of the interval's top, if that is more than the count. That raises such a floor by about 1%, and puts the test's limit 2.9 deviations away or more. The test is unchanged, and **it still fails by chance: in 3 of 450 runs afterwards,** whose draws were others. Their counts were 5.9 to 6.5% low, which is about three deviations. One or two such were to be expected. So the gain is reckoned, and too small to show in that many runs.

To advise from the very top would raise every such floor by 4%, which a network takes from the loss that it can bear. To wait for a firm count would keep a halted network's operator waiting for over 5 minutes, for 3. Neither was tried.
