# A starved node serves for too long after a split

Fixed. It was a regression from 0.8.2, and a wrong answer: the limit is 20 s.

## How it showed

110 samplers shared a core, of which 60% was stolen from 4 s before a split in halves. The last served for 23 to 31 s, where 0.8.2 took 16. [The runs](../../limits-of-a-core.md#a-cut-is-noticed-late) have the figures.

## Causes

**A stop counts on soundings that such a node can't make.** It must rule out a network of 74.5% at a million to one. With 55% left that takes about 160 settled tries, where 0.8.2 took 70. Late replies call the soundings off, and make each try take 6 s to settle. A small memory shrinks meanwhile. That lowers the count to be ruled out, which is at most halfway from the line to the memory's size. And a memory under the floor presses the node, which drops the older tries.

In the model, steps begin up to a second late and peers answer up to 2.5 s late. A split then takes 12.6 s on average, and 9.7 with 0.8.2. The model does not show the long tail.

**Tries are taken back for as long as the host is starved.** We traced the gates of real daemons, with the mend below. Six of the last 20 were read, and their steps were up to 9 s apart. A step that is 4 s late, or whose packets leave 2 s late, [voids its tries](k52-stolen-core.md#the-rest). Those six had 490 to 1,300 voided, and then no settled try in the latest 5 s, so their gates stayed open. The voided slots are drawn again at once, some 300 challenges a step, which probably makes the next step late too. But the runs without that rule were late as well, so it is not the only cause.

## Fix

- For 30 s after its soundings were called off or cut to a quarter, a node stops at any change that lies 2.5 standard errors under its line. That takes the model to 9.1 s.
- A node that has voided tries serves for only 15 s from the latest 60 that met its mark, unless those came later. That holds between steps too.

The first has a price. In 40 s of a sudden loss of 28%, it stopped 2 of 100 starved nodes among 400 prefixes, and none of 100 among 2,000. Without it none stopped, nor did any at 25%.

## The first mend, which had a hole

The second rule was at first another (draft 22): for 30 s after a third of its replies were late, a node that must void tries loses its proof.

Each cell of the second column is one run of real daemons, on a machine whose load varied. All rows have the first rule.

| Voiding | The last node stops after | Thefts of 200 taken for a cut |
|---|---|---|
| As before | 27, 28, and 19.8 s with 66% stolen | 0 |
| None | 16 | Not run |
| None on a full host | 18 | 12 |
| None after a third were late | 16 | 4 |
| None after half were late | 12 | 2, and a late draw got a seat |
| It ends the proof after half were late | 24 | 0 |
| It ends the proof after a third were late | 13, 13, and 16 with 66% stolen | 0 |

**In all those runs the node's peers were starved with it.** A second reader put only the node on the stolen core, as on real hosts. Its replies then need no repeat, so they do not count as late, and it could void on until its seats ran out. In the model that took up to 25.5 s. And where the rule did apply, it took the proof in a theft that was about to end.

These are [the 120 daemons](k52-stolen-core.md#how-it-showed) in 4 of 93 prefixes, with their peers and clients on another core. Each row is one run, on a busy machine. The split came 4 s into a lasting theft of 82%.

| The second rule | Nodes that refused for a theft of 80%, in each of two of 3 s | In one of 10 s | The last round after a split in halves | Nodes over 20 s |
|---|---|---|---|---|
| The first mend | 0, 16 | 53 of 104 | 22.0 s | **3** |
| 16 s from the last tries that met the line | 0, 0 | 0 | 16.2 s | 0 |
| **15 s from the last that met its mark** | 0, 0 | 6 | 16.2 s | 0 |

None of those thefts was taken for a cut. We did not tell whether the six lost their proof to this rule, or to a step of over 8 s. Rounds were still lost: 0 and 8 in the last row's thefts of 3 s, and 760 in that of 10 s.

With the whole network on the core, as at the top, no round came after 20 s in six runs of this rule, at 14 to 16 s and with 60 or 66% stolen. The last *refusal* reached its client after 18 to 23 s, since steps were up to 13 s apart. Many of those [say `catching_up`](../open/starved-node-says-catching-up.md).

A tester's own runs had found the hole too: 110 samplers on a core with two or three thieves served for up to 22.8 s, in three splits of four. With this rule the last stopped after 14.4 to 16.2 s, in four. The tester's mend, that a second void within 30 s ends the proof, took 11.1 to 16.0 s. Its cost in thefts was not measured.

## What it costs in a theft

**Where a node's peers are robbed with it, the deadline costs most nodes their proof.** These are 100 samplers with their attackers and clients on one core, half busy, of which 80% is stolen. The lab takes nearly all of the rest, so the whole network is silent for longer than the theft.

| | Rounds lost in each theft of 3 s | In one of 10 s | Nodes that then said `catching_up`; `cut_off` |
|---|---|---|---|
| Neither rule, seed 7202 | 89, 110 | 1,916 | 15; 1 |
| Both, the same seed | 79, 95 | 4,043 | **72**; 4 |
| Both, seed 7201 | 61, 8, 32, 67 | 4,558 | **72**; 2 |

No node refused for a theft of 3 s. In the second row 38 lost their proof to the deadline, and most of the others refused only until their next step. The limit of 20 s comes first, so we left it. The aims of losing no round in 3 s, and of no `cut_off` in 10 s, are missed here with or without the rules.

**What else we weighed, without building it:**

- *Any void at a starved node ends the proof.* That closes the hole with no new state. But by the first row's log, 143 of the 144 voids in the thefts would then have cost a proof.
- *A deadline for every node.* One on a slow link, or near its mark, would lose its proof by chance.

With the line as the mark of every node, 60 tries at 55% pass by luck once in a hundred. So one that is not pressed goes by its floor.

## Tests

`TestStarvedNodeNoticesASplitInHalvesSoon` fails without the first rule. `TestNodeThatKeepsTakingBackItsTriesNoticesASplitInTime` fails without the second, and with the first mend. `TestStallsAreNotTakenForACut` now lets a node say `catching_up` if nothing that it sent for over 10 s left in time.
