# Tests that changed when the line provided for sharper traders

A second reader checked a8760bda, d96439d0 and 40ccaca6.

| Test | Change | Verdict |
|---|---|---|
| `TestTradersStayUnderTheBound` | Sharper and hoarding traders, 700 prefixes, and a margin of 6.7 up to 2,000 | Stricter. Every earlier case is still there |
| `TestLineLeavesRoomForThePromisedLossAndNoneForLuck` | Demands the margin against traders up to 2,300 prefixes | Stricter |
| `TestLineUnderACountedSizeIsNotTooLow` | Its upper bound is on the size, for the line | The same bound in another unit. The lower one, which is about fairness, is unchanged |
| `TestLossOf28PercentIsServedThroughAndItsDrawsEndWithIt` | 80 draws from 750 prefixes on | Follows the rule, and is as exact |
| `TestTwoRoundsASecondAreServedInALossOf22Percent` | Among 2,000 prefixes, for 3,000 | **A smaller promise:** a larger network now refuses that caller. A new test demands the refusal among 12,000 |
| `TestNodeKeepsToItsPacketsAtAnyDepth` | Allows 125 packets a second among 2,000, as a known bug, and adds 700 | **Not as strict:** it records a missed limit. At 33% lost it asserted only the 125, and is now held to 100 again |
