# A memory that was nearly all dead could raise a node's requirement over the network

Fixed. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

A test put 15,000 dead prefixes straight into the memory of a node that served among 200. 4 of 80 nodes then required 203 to 289 prefixes, for 160. Two still refused 25 minutes later.

**Cause.** Each answer stood for 76 prefixes, so a count was very noisy. The node added to its size what any count left open, and only a later count lowered that.

**Fix.** [A count replaces the last](../../size-without-creep.md) only if it is as sure, or if even its low end is higher.

**Test.** `TestMemoryOfNearlyAllDeadDoesNotRaiseTheRequirement`.
