# A pressed node among 750 to 2,000 prefixes sends over 100 requests a second

Open, and a choice: see [the journal](../../traders.md).

It draws 80 seats a second, and so sends about 115 requests. With 40 draws it sent about 70, but its laps were twice as long, and attackers who trade prefixes got 15.1% of a window at its line. No rate between the two will do, since a usual caller would get some seats twice and others once.

`TestNodeKeepsToItsPacketsAtAnyDepth` shows it.
