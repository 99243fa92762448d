# Padded lists give attackers more of a newcomer's first view

Fixed, by [reading each sector again from keepers that are drawn](../../reading-twice.md). Found by [playing the rule for quick joins](../../quick-joins.md#hostile-seeds-choose-the-keepers).

## How it showed

Seven seeds of eight are hostile, and honest lists come 1.5 s late. Hostile lists name all attackers, 82% of the honest prefixes, and a tenth more that are dead. Among 623 prefixes attackers in 10.1% then got 10.8 to 11.1% of a newcomer's first 10 s. With 7% dead and no late lists, they got 10.2 to 10.4% among 3,000. Lists that come 2.5 s late outlast the wait, and give 10.6% without padding. The aim is 0.3 points. The floor still bounds it, and a node with a good disk is not affected.

## Cause

A newcomer waits until its memory has 97% of the size that peers state, and the dead count toward that.

## What was tried

Counting only the prefixes that answer was weighed. After 1.5 s an honest network shows about 91% too, so every join would wait for settled draws, 2.5 s more.

## Tests

`TestNoHostileListGivesAttackersMoreOfAFirstView`.
