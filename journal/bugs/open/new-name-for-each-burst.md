# A caller that asks in long bursts can lack its margin

Open. Found by the seeded property of [independent draws](../../independent-draws.md), and by a tester of that fix on real daemons.

A burst meets only the seats of its moment, and takes those again and again. Its mean is fair, but its 5 minutes vary more. A node refuses such a caller from a reach of about 84% down, even [in its first burst](../closed/bursts-served-without-margin.md). Three cases are left:

| Caller | Margin, for 6.7 | Why |
|---|---|---|
| A new name each minute, which takes 200 samples a second for 24 s, at the line | 6.1. It was 4.4 for a burst at once | It begins as a fast and even caller does, which is believed after 15 s. A longer wait would cost those their rounds for longer |
| Bursts in a loss of 16 to 20% | At least about 5.5, by arithmetic | Over the floor even callers are dealt seats unevenly too, so a caller needs only 60% of the draws' worth |
| Bursts of thousands in a smaller loss, or none | 6.2 for three bursts of 8,000 in a whole network, and less for one | Nothing is counted there. To refuse would stop programs that work today, and their rounds say that they came too soon |

To judge all young names as one caller was weighed and not built. A greedy one could then have the others refused.

`TestANewNameForEachLongBurstIsServedWithoutItsMargin` shows the first.
