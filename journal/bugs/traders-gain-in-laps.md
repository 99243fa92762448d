# Attackers who trade prefixes gain from laps

Open, and no design has both this and a loss of 28% among 12,000 prefixes: see [the journal](../laps.md#traders), which has the figures.

They hold a tenth at every moment, and give up each prefix once it has had its turn at one pressed node. A tenth a minute gives them 15.3% of a window there at 28% lost. Over 15 minutes they have held over a tenth, which is how the threat model counts under the floor.

`TestTradersWhoHoldOverATenthInAllCanPassTheBoundAmong12000` shows it. `TestTradersStayUnderTheBound` has the sizes and the floor at which they fail.
