# A caller that takes a new name for each burst lacks its margin under the floor

Open. Found by the seeded property of [independent draws](../../independent-draws.md), in the core's model.

A caller that takes a minute's 4,800 samples at once meets only the 2,000 seats of that moment. Under one name a pressed node refuses it from its second burst on. Under a new name each time it is served, and at the line its 5 minutes have a margin of about 4.4 standard errors, for 6.7. Its mean is fair.

**Why it stays.** A name's first burst begins as a fast and even caller does. To judge all young names as one caller would let a greedy one have the others refused. That was weighed and not built.

`TestANewNameForEachBurstIsServedWithoutItsMargin` shows it.
