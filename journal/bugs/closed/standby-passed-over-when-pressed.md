# Rounds passed over peers on standby, and attackers got over 15%

Fixed. Found by a tester of the gate, on real daemons.

With 14 of 20 prefixes left and 6 of them on standby, attackers were due 14.29% and got 14.94%. 4 of 12 daemons gave them over 15% in 5 minutes.

**Cause.** A round did not let a seat on standby stand in for a repeat. Neither the account of standby nor the line knew of that, so it was a bias at the floor too.

**Fix.** Dealing no longer looks at standby, at any reach. Only the account passes a peer over.

**Cost.** In a small network with over a fifth on standby, those get a little more of the rounds: 8.0% among 40 prefixes, where 6.25% of the seats are theirs.

**Test.** `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss`.
