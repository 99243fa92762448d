# In a small network's loss, an even stream of large rounds got nothing

Fixed. Found by a tester of [independent draws](../../independent-draws.md), on real daemons.

With 38 of 50 prefixes left, a stream of 80 samples a second in rounds of 100 was asked for a pace of 143.

**Cause.** The repeats in a round that is larger than the network did not count toward its pace. But such a round holds nearly every prefix, and so leaves next to nothing to luck.

**Fix.** That rule is gone.

**Test.** `TestUsualPaceWillDoInRoundsThatAreLargerThanTheNetwork`, and the seeded property, whose rounds are no longer capped.
