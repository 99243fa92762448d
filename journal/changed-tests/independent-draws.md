# Tests changed with independent draws and the pooled size

The line went from 70.5% to 74.26%, and the promised loss from 28% to 24%: see [the entry](../independent-draws.md).

## Only the depth moved

Each keeps its limits, and has the same place beside the new line.

| Tests | Before; now |
|---|---|
| `TestLossOf24PercentIsServedThroughAndItsDrawsEndWithIt`, `TestMarginHoldsHoweverTheSamplesAreShared`, `TestUsualUserKeepsItsOwnMarginBesideOthers`, those of `return_test.go` | 28 to 28.8% lost; 24.7 or 24.8 |
| `TestLossOf24PercentStopsNobody`, `TestOutgrownFloorIsLeftOnlyForTheSameShareOfTheRealNetwork`, `TestServiceReturnsSoonOnce76PercentAreBack`, `TestLossIsBorneUnderAMapAndNoTenantStarves`, `TestIdleNodeDrawsOnlyWhatItsReachCallsFor`, `TestNewcomerInALossServesWithinAMinuteWhetherOrNotItIsAsked`, `TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy`, `TestNoSlowCallerIsServedOnTheLuckOfAProof` | 25 to 28%; 24 to 24.8. A pressed node draws 96 |
| `TestCutsAtEveryStartUnderTheFloorGainAttackersLittle` | 28%; 24. Attackers may still gain 0.45 points |
| `TestNodeKeepsToItsPacketsAtAnyDepth`, `TestEveryDepthOfLossKeepsTheMarginOfTheFloor`, the slow proof's known bug | Four points less |
| In `reach`: the histories, `need_test.go` and `TestNodeStopsOverItsLineOnlyJustAfterAShortSpell` | No start at 70%, for 68, and so on. Their rigs draw independently |
| The scenarios `deep-loss`, `trade` and `quarter-lost` | 25 to 28%; 22 to 23. Among 110 prefixes churn and rounding add up to two points, and at 24% the judge found nothing to judge |
| `TestTheDeepestLossesThatMustBeBorne` | 25 and 29% among 500 nodes; 24. Among 125 it has the scenario's depth |
| `slow-rolling-restart` | A quarter of the nodes were down at a time, and now 21% are. At a quarter, 6 of 232 lives served under 95% |
| `quit-ahead` | 18% and the attackers' ten points; 13 and ten |

`quarter-lost` now gives attackers 9.9% of the prefixes, as `deep-loss` did. Its default rounded up to 12 of 112, which is over the promise's tenth, and only laps had a margin of 6.7 there. Independent draws had 4.3.

## Weaker, as a cost of a fix

| Test | Change |
|---|---|
| `TestNodeKeepsToItsPacketsAtAnyDepth` | [The known bug](../bugs/open/loud-in-a-loss.md) covers 700 prefixes too, and up to 140 packets for 125 |
| The lab's limit on requests in a loss | 200 a second at every size. It was 100 among up to 2,000 prefixes, and 80 independent samples take 107 tries |
| `TestLossIsBorneUnderAMapAndNoTenantStarves` | One tenant in 25 may have no sample in 5 minutes, for one in 40. Chance leaves out one in 50, and in laps one in 100 |
| `TestTwoRoundsASecondAreServedInALossOf21Percent` | It was 22% |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow` | A round a second is served at 14% lost, for 16, and refused at 20, for 24 |
| `TestIdleNodesBeyondAFifthAreSampledSoThatATenthGetsAnEighth` | Idle nodes may get 8.5% for 7.5. The limit on attackers is the same |
| `TestOneOfFiftyThousandNodesPassesTheBoundInOneFullWindowOfTenThousand` | Its caller is the slowest that is never refused, which takes 80 a second for 76 |

## Stricter

- `TestStatedPaceHasItsMarginAndIsNotServedInShortSpells` has no exception at the floor, and more depths there.
- `TestASizeIsNearTheTruthHoweverDeadTheMemory` has ranges around the truth, and narrower ones for old nodes. Its counts are of 20 answers a second, as its comment says. They had become 80.
- `TestLineLeavesRoomForThePromisedLossAndNoneForLuck` works the margin out by itself.
- Two expected failures now assert the right behaviour: the traders' and the noisy count's.

## Gone with laps

`TestTradersStayUnderTheBound`, `TestSlowCallerIsRefusedWhereTradersCouldPassTheBound` and the measuring `TestLapsTrading`. `TestTradersGainNothing` and the seeded property replace them. The other measuring tests are now `TestTrialMargins` and `TestTrialTimes`.

## After a second reading

A second reader found no test loosened to hide a failure, and these points.

| Point | What was done |
|---|---|
| `TestLineLeavesRoomForThePromisedLossAndNoneForLuck` had lost two checks | They are back |
| `TestOldNodeServesThroughALossOf24PercentUnderChurn` pooled its nodes | Each must serve 95%, but for one of 14, since about one in 70 stops by chance. It has no map, and its oldest node is 3 hours old |
| `TestASizeIsNearTheTruthHoweverDeadTheMemory` lets a young node be 1 or 2% over the truth, and has 10 runs of a day for 20 | Left. The size is now a mean, and was a low end |
| The lab's limit of 200 requests is loose for a need of 130 | Left. The loudest simulated node sent 175 |
| Not listed: the audit's check of a loss of 28% and its test are gone, and the audit's trials, the judge, `gradual-loss` and `losses-12000` follow the new depths | The check that stays allows no refusal, and both judges demand one under 70% |
| Not listed: `TestOnlyThePaceThatARequestStatesDecidesWhetherItIsServed` tries 40 for 76, and a window's variance has no case for clouds | Both were of laps |

Two tests changed after that reading. `TestStatedPaceWillDoInRoundsThatAreLargerThanTheNetwork` demanded [a refusal that was a bug](../bugs/closed/large-round-stream-refused.md), and its successor demands service and a fair share. The known bug of the overshooting pace is sought at 38 samples a second, for 40, and must end within 90 s to count.
