# Attackers who trade prefixes gain from laps

Open. Among 12,000 prefixes no design that we have tried both bears a loss of 28% and keeps the margin against them: see [the journal](../../traders.md), which has the figures, and the safe design that bears 24%.

They hold a tenth at every moment, and give up each prefix once it has had its turn at one pressed node. A tenth a minute gives them 15.6% of a window there at 28% lost. Over 15 minutes they have held over a tenth, which is how the threat model counts under the floor.

`TestTradersWhoHoldOverATenthInAllCanPassTheBoundAmong12000` shows it. `TestTradersStayUnderTheBound` has the sizes and the floor at which they fail.
