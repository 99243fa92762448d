# A node's size crept up by 3% within hours

Fixed. Found by a review of the code, in the core's model.

With a tenth of its memory dead, a node of 12 hours went by 103% of the network, and served 22 to 65% of its rounds in a loss that young nodes bore.

**Cause.** The size was the largest of endless noisy counts, with their uncertainty on top.

**Fix.** [It is the mean of the counts since the last change](../../size-without-creep.md). The memory's format is the same. A size that has already crept stays until the timer lowers it.

**Tests.** `TestASizeDoesNotCreepInAWeekHoweverOftenTheNodeRestarts` and `TestOldNodeServesThroughALossOf24PercentUnderChurn`.
