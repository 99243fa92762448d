# Tests changed for the census's advice and for firm counts

A second reader's verdicts, from the diffs. The decisions are [hidden prefixes](../hidden-prefixes.md) and [following a growth at once](../growth-at-once.md).

| Tests | Verdict |
|---|---|
| `capped_test.go`, `own_cap_test.go`, `TestTheFloorThatEndsAHaltIsRightUnderItsOwnCap` | Rule replaced: no floor moves the cap. `TestAHaltedNodeAdvisesARightFloorOrNoneWheneverACrowdLeaves` holds the new one, on a real core. It let advice be 6% low, where the last of those allowed 5%, and has since been tightened to 5%. It judges every reading and not one |
| The rows on sudden growth in `TestJudge`, `TestAdvice`, `TestAdviceIsSteady…`, `TestSuddenGrowthIsSignalled…`, `TestSuddenGrowthGivesOneAdviceOnTheFloor` | Rule replaced, by `TestAdviceFollowsAFastGrowthAtOnceAndStaysSo` and `TestAComparisonFollowsAGrowthAtOnce`, which demand the exact floor. The suggested floor no longer leaves out a crowd that may leave; only the warning guards against that |
| Those that now run an hour before they expect a lower floor, and the timer's rows with `quiet` | As strict. New rows demand that nothing is lowered before |
| `TestASmallNetworkDoubtsAPrefixAtItsFirstMiss` | Rule replaced: ± 1 for ± 0. `TestACountIsExactAgainSoonAfterAPrefixHasGoneAndAmongGhosts` bounds how long |
| `TestComparisonAfterALossEndsTheHaltAndThenAsksForOneFamily` | Rule replaced, and its pattern is looser than the old text. The comparison now suggests 80 where 70 prefixes are IPv4, so that floor ends no halt for hosts with only IPv4 until the network has chosen one family |
| `TestFirstRefusalsOfACutQuoteNoCount` | The former expected failure, on the text. `have` in the API is still the rough count |
| `TestANodeWithOneFamily…`, `TestGhostsAloneShowNothing…`, those of the display and the commands | As strict, or stricter |

## On daemons

Two daemons ran among 200 to 5,000 played peers, and their censuses were read every 15 s.

| Case | Result |
|---|---|
| Losses of 15 to 50% of the prefixes, a heal, and a crowd of half the network that leaves | No advice was over 3% too low. The truth was outside 2 of about 300 intervals |
| 200 prefixes, with 25% of the node's packets lost | The truth was always inside the interval |
| 1,000 prefixes, with 40% lost | The count drifted to 968 ± 10 in 5 minutes. The advice stayed right |
| 700 of 1,000 left, with 40% lost | The halted node counted 672 ± 18, and suggested 538 for 560 |
| All 1,000 there, with 65% lost | It halted, counted 716 ± 12, and suggested 573 for 800, with the advice to compare other nodes first |

The last three were as the census first stood. It now allows for a lossy link. With 30, 40 and 50% lost, the truth was then outside 2 of 132 intervals, and no advice was over 3% too low. It [now allows for a lossy link](../hidden-prefixes.md#a-lossy-link), and advises 563 to 575 and nothing under 800 in the last two. Played peers never announce themselves again, which adds to the drift.

## A later reading

| Test | Verdict |
|---|---|
| `TestACrowdThatLeavesLowersNoRightFloorAndLeavesTheTruthInTheInterval` | It allowed one interval in 20 to end under the truth, as "the stated 95%". That is for both ends together, so it now allows one in 40 |
| `TestAHaltedNodeOnALossyLinkSuggestsARightFloorOrNone` | New. A census that never advised anything would have passed. It now also demands that the last advice is at most 90% of what is left |
| `TestANodeThatIsSlowerToNoticeALossMakesNoSplit` | New, but it skipped every firm count, and so the false splits that are left: up to 7 s after a loss, a census still says 44 ± 0 of 28. No draw has settled by then, and `split` only means to wait. It now says so, and judges every count from 8 s on |
| `TestLuckPutsNobodyAmongTheMostHosts` | New, on one seed. It now has ten |
