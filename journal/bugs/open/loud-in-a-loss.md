# A pressed node among up to 2,000 prefixes sends over 100 requests a second

Open, and a cost of [independent draws](../../independent-draws.md).

A caller needs 80 independent samples a second at the line, and those take 107 tries where a quarter is lost. The node draws 96 seats a second, and so sends 115 to 150 requests. In laps, 40 draws did among up to 750 prefixes, for about 60 requests.

It could draw less in a shallow loss, as release 0.8 did. That leaves every depth only the least margin, and was not built.

`TestNodeKeepsToItsPacketsAtAnyDepth` shows it.
