# Padded lists still give attackers a little more of a first view

Open. Known from [reading each sector twice](../../reading-twice.md), which [ended most of it](../closed/padded-lists-bias-a-first-view.md).

Hostile lists name all attackers and nine tenths of the network, and fill up with the dead. If honest lists come over 6 s late, or a launch outlasts a node's first 30 s, the node draws its first view from that memory. In a simulated launch of 30 s among 5,000 prefixes, attackers in 10.0% got 10.12% of the first 10 s. The floor bounds it at 12.5%, so it is within the promise of 15%.

**Cause.** Such a memory answers just as a whole one does in a loss of a tenth, in which a node must serve. Only waiting for more lists tells them apart.

**What was tried.** A launch now [waits for its keepers](../../waiting-for-keepers.md), which took that figure down from 10.28%. Nothing has been built for lists that are late.

`TestListsThatComeEightSecondsLateGiveAttackersMoreOfAFirstView` shows it.
