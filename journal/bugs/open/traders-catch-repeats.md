# Attackers who trade prefixes within seconds get more than a tenth's share

Open. Found by the seeded property of [independent draws](../../independent-draws.md), in the core's model.

A draw is open for about 4 s, in which its challenge is repeated. A prefix that attackers take in that time answers the repeat. Among up to 128 prefixes a draw may also take an answer that is 3 s old. So their due is that of all the prefixes that they hold in those seconds, and that the victim remembers.

These swap each prefix a quarter of a second after every challenge, from a stock of four times their tenth. With 22% lost they are due 12.8%:

| Prefixes | 100 | 140 | 400 | 2,000 |
|---|---|---|---|---|
| They answer only challenges that began while they held the prefix | 13.5% | 11.7 | 10.3 | 11.7 |
| They answer repeats too | **16.9** | 13.2 | 11.3 | 12.8 |

In the larger networks the victim forgets their spare prefixes sooner than they come back. Trading a tenth a minute gains under 0.1 points by arithmetic, and nothing that the property can measure.

**Why it stays.** Such a prefix sends the same packets as an honest one whose first challenge was lost. Without repeats, hosts on poor links would lose their share, which attackers would gain for nothing. The trades need routes that move in seconds.

`TestTradersWhoCatchRepeatsGetMoreThanTheTenthThatTheyHoldAtAMoment` shows it.
