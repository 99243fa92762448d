# A starved node serves for too long after a split

Open. It is a regression from 0.8.2, and a wrong answer: the limit is 20 s.

## How it showed

110 samplers shared a core, of which 60% was stolen from 4 s before a split in halves. The last served for 23 to 31 s, where 0.8.2 took 16. [The runs](../limits-of-a-core.md#a-cut-is-noticed-late) have the figures.

## Causes

**A stop counts on soundings that such a node can't make.** It must rule out a network of 74.5% at a million to one. With 55% left that takes about 160 settled tries, where 0.8.2 took 70. Late replies call the soundings off, and make each try take 6 s to settle. A small memory shrinks meanwhile. That lowers the count to be ruled out, which is at most halfway from the line to the memory's size. And a memory under the floor presses the node, which drops the older tries.

In the model, steps begin up to a second late and peers answer up to 2.5 s late. A split then takes 12.6 s on average, and 9.7 with 0.8.2. The model does not show the long tail.

**Tries are taken back for as long as the host is starved.** We traced the gates of real daemons, with the mend below. Six of the last 20 were read, and their steps were up to 9 s apart. A step that is 4 s late, or whose packets leave 2 s late, [voids its tries](k52-stolen-core.md#the-rest). Those six had 490 to 1,300 voided, and then no settled try in the latest 5 s, so their gates stayed open. The voided slots are drawn again at once, some 300 challenges a step, which probably makes the next step late too. But the runs without that rule were late as well, so it is not the only cause.

## What failed

A node that had its soundings called off or cut to a quarter stopped, for the next 30 s, at any change that lay 2.5 standard errors under its line. That took the model to 9.1 s, and stopped none of 60 such nodes in 40 s at a loss of 25%. But real daemons still took 27 and 28 s, in two runs.

## A mend that has not landed

In 2f93f766 a node that can't make soundings stops at shorter odds, and one that must void tries among late replies loses its proof. The last daemon then stopped after 13.2 and 13.0 s, in two runs with a lighter load than those above, and after 16.1 s with 66% stolen. Thefts may then cause more refusals, which was not measured, and no test depends on the second rule.

## Test

`TestStarvedNodeNoticesASplitInHalvesLate` shows the first cause. None has the second.
