# With a map, large rounds under the floor gave attackers over 15%

Fixed. Found by a tester of the gate, on real daemons.

A network counted for 400 prefixes, 62% of them at capped providers, and lost 26.5%. In rounds of 200, attackers were due 13.61% and got 14.97%. 7 of 10 daemons gave them over 15% in 5 minutes.

**Cause.** A round drops a capped provider's picks as often as lone prefixes repeat among independent draws. In a lap they hardly repeated.

**Fix.** [Draws are independent](../../independent-draws.md).

**Test.** `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss`.
