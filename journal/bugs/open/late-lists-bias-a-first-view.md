# Padded lists still give attackers a little more of a first view

Open. Known from [reading each sector twice](../../reading-twice.md), which [ended most of it](../closed/padded-lists-bias-a-first-view.md).

Hostile lists name all attackers and nine tenths of the network, and fill up with the dead. If honest lists come over 6 s late, or a launch outlasts a node's first 30 s, the node draws its first view from that memory. In a simulated launch among 1,667 prefixes, attackers in 10.0% got 10.37% of the first 10 s. The floor bounds it at 12.5%, so it is within the promise of 15%.

**Cause.** Such a memory answers just as a whole one does in a loss of a tenth, in which a node must serve. Only waiting for more lists tells them apart.

**What was tried.** A study held a launch's second reading back until the node's own sector was still. Among 5,000 prefixes that took 10.26% to 10.12%, with three other changes, and made an idle launch 5 to 10 s slower. It was not taken, and nothing else was built.

`TestListsThatComeEightSecondsLateGiveAttackersMoreOfAFirstView` shows it.
