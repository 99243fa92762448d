# Attackers who trade prefixes gained from laps

Fixed. Found by a study of laps, and sharpened by a tester of the gate.

They held a tenth at every moment, and gave up each prefix once it had had its turn at one pressed node. A tenth a minute gave them 15.6% of a window among 12,000 prefixes at 28% lost. [Fourteen designs](../../traders.md) had failed to keep both that depth and the margin. The threat model was then changed to count 15 minutes of their prefixes, which was a weaker promise and no fix.

**Cause.** A lap removes luck by making a prefix less likely after its turn, and a trade resets just that.

**Fix.** [Draws are independent again](../../independent-draws.md), at the cost of four points of depth. [One gain remains](../open/traders-catch-repeats.md), for trades within the seconds of one draw.

**Tests.** `TestTradersGainNothing` and `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss`.
