# After a long split, a node believed the size that a hostile tenth stated

Fixed. Found by a tester of the gate, on real daemons.

Among 12,000 prefixes, attackers stated a size of 65,535. After a split in which they were a third of the answers, 12 of 12 daemons required 52,428 prefixes, and refused for up to 38 s.

**Cause.** Those who state a size must be a quarter of the answers that the required prefixes would have given. That was worked out from the present memory, for draws that were made from one a third as large.

**Fix.** Each draw is weighed by the memory that it was made from.

**Test.** `TestAHostileTenthsSizeIsNotBelievedAsTheMemoryGrows`.
