# Tests changed with [cheap heals](../cheap-heals.md)

| Test | Change | Why |
|---|---|---|
| `TestARenewalIsReadSlowlyOnAFullHost` | It begins its renewal with hosts that have been uncovered | Silence alone begins none now. Its assertion is the same |
| `TestACrowdWhoseRestLeavesDuringAFreshStartStopsANodeUntilTheNext` | Replaced by `TestACrowdWhoseRestLeavesDuringAFreshStartStopsNoNodeForAMinute` | It was expected to fail. The same case must now pass on all five seeds |
| `TestDrawsCanBeInDoubtForMinutesAfterACrowdHasLeftWithHalfOfTheNetwork` | Replaced by `TestDrawsAreNotInDoubtForLongAfterACrowdHasLeftWithHalfOfTheNetwork` | The same, on 20 seeds. It sought a failure among 50, and found one in about 7 |

## With [a memory that outlasts a halt](../halts-keep-the-memory.md)

| Test | Change | Why |
|---|---|---|
| `TestSomeOf12000RefuseForOver45SecondsAfterASplitEndsAt76Percent` | It seeks its failure among 200 seeds, for 40 | One node in 40 shows it, so a third of all changes to the protocol would have hidden it |

## A second reading

- The renewal's test sets up the new trigger, and asserts the same.
- The crowd's test had moved to seeds 2 to 6, and would have passed without a fresh start, in which case the rest never leaves. It now has the old seeds, and demands that start.
- The test of doubted draws has the old case and limit. Twenty seeds would miss the old rate one time in 20, so it was run once on 70, and all passed.
- The search among 200 seeds only keeps an open bug in view. It guards no promise, and would not show that the bug had become commoner.
