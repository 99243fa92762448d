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
