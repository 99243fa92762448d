# A caller that asks in long bursts can lack its margin

Open. Found by the seeded property of [independent draws](../../independent-draws.md), and by a tester of that fix on real daemons.

A burst meets only the seats of its moment, and takes those again and again. Its mean is fair, but its 5 minutes vary more. A node refuses such a caller from a reach of about 84% down, even [in its first burst](../closed/bursts-served-without-margin.md). Three cases are left:

| Caller | Margin, for 6.7 | Why |
|---|---|---|
| A new name each minute, which takes 200 samples a second for 24 s, at the line | 6.1. It was 4.4 for a burst at once | It begins as a fast and even caller does, which is believed after 15 s. A longer wait would cost those their rounds for longer |
| Bursts in a loss of 16 to 20% | At least about 5.5, by arithmetic | Over the floor even callers are dealt seats unevenly too, so a caller needs only 60% of the draws' worth |
| Bursts of thousands in a smaller loss, or none | 6.2 for three bursts of 8,000 in a whole network, and less for one | Nothing is counted there. To refuse would stop programs that work today, and their rounds say that they came too soon |

To judge all young names as one caller was weighed and not built. A greedy one could then have the others refused.

## What was tried

A caller takes 200 samples a second under a new name, and then rests for one and a half times as long. Cells are its margin at the line, among 2,000 prefixes, on three seeds. [The experiments](../../finds/rejected-for-wrong-answers.patch) apply to 55cf7441, and `VARIANT` chooses among them.

| A name lasts | 24 s | 60 s | 120 s |
|---|---|---|---|
| As it is | 6.1 | 5.5 | 5.2 |
| A name is young for 30 s | 5.5 | 5.3 | 5.0 |
| For 60 s | 5.5 | 3.4 | 4.3 |
| A pressed node draws 200 a second, for 96 | 7.2 | 7.2 | 7.2 |

**Refusals make it worse.** A caller's luck is that of the seats which it has met, and a refusal only takes some away. Until it stops, it asks just as a caller does that will go on, whose samples are fair. So only a rule that refused every new fast caller for nearly 5 minutes could be whole.

**More draws mend it for one pace.** With 24% of 12,000 prefixes lost they cost 306 packets a second and 5,500 router entries, for about 164 and 3,200, and the limit is 200 packets. Two of those nine nodes also stopped for a part of the window. A faster burst would need more again.

`TestANewNameForEachLongBurstIsServedWithoutItsMargin` shows the first.
