# Tests changed with [cheap heals](../cheap-heals.md)

| Test | Change | Why |
|---|---|---|
| `TestARenewalIsReadSlowlyOnAFullHost` | It begins its renewal with hosts that have been uncovered | Silence alone begins none now. Its assertion is the same |
| `TestACrowdWhoseRestLeavesDuringAFreshStartStopsANodeUntilTheNext` | Replaced by `TestACrowdWhoseRestLeavesDuringAFreshStartStopsNoNodeForAMinute` | It was expected to fail. The same case must now pass on all five seeds |
| `TestDrawsCanBeInDoubtForMinutesAfterACrowdHasLeftWithHalfOfTheNetwork` | Replaced by `TestDrawsAreNotInDoubtForLongAfterACrowdHasLeftWithHalfOfTheNetwork` | The same, on 20 seeds. It sought a failure among 50, and found one in about 7 |
