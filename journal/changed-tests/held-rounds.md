# Tests changed with [held rounds](../held-rounds.md)

| Test | Change | Why |
|---|---|---|
| `TestWhenDueReportsEveryRoundThatItHoldsOrDrops` | Replaced by `TestWhenDueMarksEveryRoundThatHasCountedOnOneWhichWasDropped` | It required `Open` to cover all that is held, which is the replaced rule. The new one checks what that was for, over 40 seeds: no round comes unmarked after more unused ones than its source had allowed for |
| `TestAReaderOfWhenDueThatStallsMeetsNoSeatEarly` | Marks are counted from the 80th round | The first two stalls now mark 40 rounds, where 24 were allowed in all. That is the price of the change. The check for unmarked early seats still covers every round |
| `TestWhenDueYieldsAHeldRoundAfterItsNodeHasBegunToRefuse` | No longer expected to fail, and renamed | Its case [is mended](../bugs/open/when-due-misses-refusal.md). Another test shows what is left |
| `TestTheStockLeavesTimeToDial` | Its stock gets a reader's record | The timetable now reads that. Its checks are the same |

**A second reader** compared each with its diff. The first is of a replaced rule, and its successor is stricter about unmarked rounds. It no longer checks that no drop is reported twice, which would cost only draws. The third and fourth are as strict. **The second is weaker:** no limit is left on the marks of its first 80 rounds, so all of them could be marked. The first bounds that only by time, to 20 s.

After that reading the second got a limit of 48 for those rounds. On 16 seeds, 31 to 44 were marked.
