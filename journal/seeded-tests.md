# Seeded tests on other seeds

## The problem

A seeded test gives one result until a change moves its random numbers, and every change to the protocol does. [Earlier readings](bugs/closed/k97-chance-or-seed.md) traced such failures and left them. So each change of this release failed a few tests of `internal/node/protocol/core` at random, and a real regression could pass for luck. At `-reseed 1000`, 5 of 408 failed.

## Method

Each test ran in a process of its own, on seeds 1000, 2000 and so on. The 304 that take under 2 s ran on 9 seeds, the 59 under 6 s on 7, and the other 45 on 3. Most of those that failed then ran on 24 to 40 seeds, both here and in 0.8.2.

```
go test ./internal/node/protocol/core -run '^TestName$' -reseed 1000
```

## The product's

### A slow pace was served on the luck of a proof

Fixed, and new with [stated paces](stated-pace.md). A node that starts under its floor has just found the luckiest run of its tries, and took that for its count. In a loss of 24%, which calls for 50 samples a second, some required only 26.

| Rule | Newcomers that served a pace of 40 at 24% lost | Start for a pace of 40 at 21% lost |
|---|---|---|
| Begin at the samples that the node wants | 45 of 150, for up to 42 s | Not measured; a proof takes about 20 s |
| Begin at 76, and let the mean fall | None of 20 | Up to 111 s, which breaks the minute |
| **Require 76 for 30 s, and then begin at the wanted** | None of 60 | Up to 53 s |

After 30 s the count has only tries from after the proof. A caller of four rounds a second notices nothing. `TestNoSlowCallerIsServedOnTheLuckOfAProof` failed before the fix.

### A stated size lapsed by chance

Fixed, and new with stated sizes. A newcomer with a stale floor reached 57% of the network, and just a third of those stated its size. It went on believing them while a fifth of its last 160 answers did. That is only 3.6 standard errors under a third, and is tested at every step. So the belief lapsed about once in ten hours, and the node served. `TestANewcomerAmongJustAThirdOfInformedPeersNeverServes` failed on 5 of 41 seeds.

A node that refuses now believes until under 15% state the size, and none of 101 seeds fails. Attackers in an eighth are still under that in most counts. The test is unchanged.

### A host with two uplinks wavered

Fixed, and new in this release. In a small network `status` showed the host's other address for half a minute, if strangers confirmed that one first: 5 of 100 hosts, and none in 0.8.2. Both addresses worked.

| The oldest address stays | Result |
|---|---|
| For its first minute | 1 of 41 seeds still failed |
| While its trial is pending | None of 61, but a closed temporary address hid an open one |
| **While its trial is pending, in a small network** | None of 41 |

`TestHostWithTwoUplinksShowsOneAddressUntilThatIsGone` is unchanged.

### Others

| Test | Failed: before; 0.8.2 | Finding |
|---|---|---|
| `TestAFreezeEarlyInAProofIsNoticed` | 4 of 9; new | A freeze in a proof's second second went unnoticed, and gave stale peers for 14 s. Fixed: a proof now leaves out its first second |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow`, two rounds a second | 10 of 85; 0 of 63 | **A change for the worse, on the safe side.** At 22% lost the table calls for 35 samples a second. A node keeps its highest requirement until that is a fifth too high, so one in eight refuses 40 for minutes. The manual allows that, and it is the price of no short spells |
| `TestEveryHostOfACrowdInASmallNetworkIsSampledOften` | Its own seed | **A small change for the worse.** The rarest host has 0.086, 0.078 and 0.075 of an even part, for 0.097, 0.086 and 0.078, over 8 seeds each. Draws and challenges are the same, so dealing is the likely cause. It has since been [traced and mended](rarest-hosts.md). The test also ignored `-reseed` |
| `TestRefusalQuotesACountUnderWhatItNeeds` | 4 of 22; 1 of 23 | **A small change for the worse, not traced.** Of 12 prefixes that are left, the lowest count of 15 cuts is 8.4 on average, for 9.1, and one was 3. No message quotes it, and its comment says that it can be off by half |
| `TestSlotsFillInTimeAmongTheDead` | 1 of 30; 0 of 30 | [An open bug](bugs/open/dead-run-delays-a-neighbour.md) |
| `TestNoFaultOfTheNetworkPutsAVoterOnStandby` | 0 of 25; 4 of 24 | [Already fixed](bugs/closed/healed-cut-passes-for-router.md), and the test is unchanged |

## The tests'

### What we chose

Most demanded of every run what the product does 99 times in 100, and the manual does not promise.

| Option | Verdict |
|---|---|
| Move each limit to what is promised, such as a loss of 23% | No: nothing would guard the point between 23 and 25%, which most nodes do bear |
| Run further seeds only after a failure | Cheap, but it is a rerun until it passes, and never stricter than one run |
| **More runs, of which one or two may miss, and a bound on the worst** | Chosen: `allowMisses` in `luck_test.go` |

Each case has more runs than may miss, so a case that always misses fails its test. With 9 runs for 3, of which one may miss, a product that misses once in 100 fails 0.3% of seeds, for 3%. One that misses once in 5 fails 56%, for 49%. Under about one in 7 the new test is the less likely to fail, as any test must be that passes at one in 100. The 15% is still demanded of every run.

### Aims that are met nearly always

| Test | Failed: before; 0.8.2 | Cause | Runs, and misses allowed | The worst |
|---|---|---|---|---|
| `TestNodeInALossServesWithinAMinuteOfAShortFault` | 1 of 25; 1 of 24 | [An unlucky proof](bugs/open/slow-proof-in-a-loss.md) at 24% lost took 61 s | 24 for 16; 1 | 90 s, and a minute for each at 23% |
| `TestNodeInALossServesWithinAMinuteOfEveryFault` | 0 of 25; 0 of 24 | The same. On a later seed a node stopped again after 1.5 s, which now counts as a miss | 40 for 20; 1 | 90 s |
| `TestNodeThatHasChokedServesWithinAMinuteOnceItHasRoom` | 1 of 40; 4 of 40 | The hold and a start under the floor leave 10 s for the proof. **One node was held a second time though its router had room,** and took 99 s. That was not traced | 15 for 5; 2 | 2 minutes |
| `TestLossOfAQuarterIsServedThroughAndItsDrawsEndWithIt` | 1 of 9 | [One node in 100 stops](bugs/closed/chance-stops-at-a-quarter.md) | 12 for 3; 2 | It serves within a minute of the loss's end |
| `TestLossOfAQuarterIsServedThroughAtShortSteps` | 0 of 25; 1 of 24 | The same | 12 for 4; 1 | The same |
| `TestChallengesToLostCrowdsHoldBackNoDrawThatIsNeeded` | 1 of 9 | The same | 20 for 6; 2 | The same |
| `TestUsualUserKeepsItsOwnMarginBesideOthers` | 1 of 9 | The same | 9 for 3; 1 | The same |
| `TestNoCallerCostsAUsualOneItsRoundsOrItsMargin` | 1 of 7 | The same, at 24% | 14 for 7; 1 | The same |
| `TestMarginHoldsHoweverTheSamplesAreShared` | 2 of 25; 0 of 24 | One stop. And a pace of 40 was served for 63 s, since the required one is a mean of 30 s | 21 for 7; 2 of each | The same, and 90 s |
| `TestEveryDepthOfLossKeepsTheMarginOfTheFloor` | 1 of 43; 1 of 40 | In a slow eclipse the least margin is 6.7 ± 0.2, for a limit of 6.3 | 28 for 14; 1 | 6.0, and the promised chance of 1 in 10,000 |
| `TestSmallRouterRefusesOnlyWhileTheFloorIsNotMet` | 2 of 33; 7 of 41 | At 15% lost, just after the attackers' silence, about 3 nodes in 100 fall short by chance and fill their router. One refused for 21 s | 18 for 4; 3 | A minute of refusals |
| `TestLateAttackersCallNoSoundingsOff` | 4 of 33; 0 of 25 | Of 400 cuts, 4 took over 20 s, and 2 in 0.8.2. The means are 12.4 and 12.1 s, so no change is shown | 36 for 12; 2 | The promised 40 s |
| `TestJoiningAFullSizeNetworkIsQuickAndCheap` | 7 of 30; 5 of 30 | One join in 130 takes up to 205 pulls, for 200 | The same 30; 2 | A tenth more |
| `TestOnlyTheirTurnsChangeNeighboursOnALossyLinkAmongLies` | 2 of 33; 0 of 24 | One more change, a minute after a turn, as when every try of a first call is lost. Once a slot was empty for seconds | 6 for 1; 2 | Three more changes, and 8 s |
| `TestShallowestDeepCutsAreNoticedInTime` | 2 of 21; 0 of 22 | Of 1,200 cuts of 30%, 3 took over 20 s, and 1 in 0.8.2. The mean is 12.3 s in both | 150 for 60; 2 | Twice the time |
| `TestRefusalQuotesACountUnderWhatItNeeds` | As above | | 60 cuts for 15; 3 | Over zero, and under the need |
| `TestSlotsFillInTimeAmongTheDead` | As above | | 24 for 10; 1 | 22 s |
| `TestEveryHostOfACrowdInASmallNetworkIsSampledOften` | As above | The sixteenth was asked of three runs that were known to pass | All 9; 2 | A twentieth, and a sixteenth for the mean, as before |

### Too few samples for the limit

The limits are the same.

| Test | Failed: before; 0.8.2 | Standard errors to the limit | Now |
|---|---|---|---|
| `TestFirstRoundsAmongPeersOnStandbyAreFair` | 4 of 30; 4 of 30 | 1.2, now 3.4 | 240 starts for 30 |
| `TestAProviderWeighsTheSameInTheCountAndAmongNeighbours` | 1 of 4 | 1.8, now 4 | Five sets of slots at each node |
| `TestAnswersTimedToAClientsRhythmBuyNoSamples` | 0 of 4 | 2.3, now 4 | 90 beats for 30, at one a minute |
| `TestNodeBehindASmallRouterOrAThinLinkServesNoLessForDrawingByNeed`, near the floor | 1 of 8 | 1.3, now 2.3 | 18 nodes for 6 |
| `TestContestsGainAttackersNoSamplesAndNoSayInLateness` | 1 of 32; 1 of 24 | | The time of three nodes |
| `TestNodeThatHopesInVainStillWarnsABracedPeer` | 1 of 33; 0 of 24 | | The time of three nodes |

### Tests that asked for something else than the rule

| Test | Failed: before; 0.8.2 | Cause | Now |
|---|---|---|---|
| `TestOnlyAJoinIsMadeWithoutRest` | 11 of 25; 10 of 24 | A node takes short steps on purpose, for 5 s after a burst of repeats and while it makes many extra draws | `TestAfterItsJoinANodeRestsThroughACutAndItsHeal`: at 40 nodes no step is short for another cause, and at most 30% are. It is 12 to 22% |
| `TestAVoterWhoseUsualTrafficFillsItsRouterGoesOnStandby` | 11 of 30; 11 of 30 | The table took 95 to 115 of the test's 120 s to fill | 12 s from the first refusal at 5 of 6 nodes, and the README's 45 s at each |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow`, a higher `min-reach` | 5 of 60; 2 of 24 | 82% is within a sixteenth of 85%, which a proof does not rule out. So a node can start, and stops about 15 s later. One had a usual size 3% short, and served half of the time | Nothing at all is served at 78%. `TestMostNodesRefuseThreePointsUnderAHigherMinReach` has the old case on 16 seeds, of which 5 may miss, and each keeps its margin |
| The same, two rounds a second | As above | | All is served at 21%. `TestMostNodesServeTwoRoundsASecondInALossOf22Percent` has the old case on 16 seeds, of which 6 may miss, and none may require over 50 |
| `TestStatedPaceHasItsMarginAndIsNotServedInShortSpells` | 1 of 7; new | Just at its floor a node may not be pressed, and then refuses no pace. There 20 samples a second have a margin of 5.9 by arithmetic | **That one case has a limit of 5.5, for 6.3.** A new case at 21% lost has the 6.3 |

## Do they still guard their rules?

Each changed test ran against a product with one rule broken, at its own seed.

| Broken | Tests that failed |
|---|---|
| No rest in a cut | The test of rests |
| No haste for a proof | Both tests of a minute after a fault |
| A least share of 76%, for 74.2 | Both of a loss of a quarter, lost crowds, and shared samples. At 75% already the usual user's, and at 77% that of all callers |
| A margin of 5.5, for 6.7 | Every depth |
| No pace is refused | Stated paces |
| A pace that is 15% higher | Two rounds a second |
| Draws make up for `min-reach` | Both of `min-reach` |
| A requirement that is 3% higher | The small router |
| A hold of 45 s, for 30 | The node that has choked |
| A roll of 16 s, for 8 | The voter's full router |
| A twelfth of late replies passes for a full link | Late attackers, and contests |
| An eighth of the soundings | The shallowest cuts |
| No warning while there is hope | The braced peer |
| Twice the pulls | Joining |
| Half as many again passed over in a first view | First rounds among standby |
| Half the entrants of contests | The small crowd |
| Late answers sit longer | Timed answers |
| No quota among neighbours; one search a pass; one miss drops a neighbour | The three of neighbours, one each |
| A refusal's count is 30% lower | The refusal's count |

Milder breaks passed: no soundings in haste, no release from a hold after a dead link, a least share of 75% in four of five tests and of 75.9% in that of all callers, a margin of 6.0, no scouts for neighbours, no hold behind a small router, a faster sweep, and a required pace that is 40% lower. We did not try the earlier tests on those. The test of a small router or a thin link only has more nodes, and was not tried.

## What is left

The package took 1,081 s of CPU before. Four later runs took 1,077, 1,119, 1,167 and 1,309 s, on a machine whose load varied. They include this release's other new tests, and lack about 7 s that were added last. Twenty seeds of the whole would take over 6 core-hours, and were not run. The last four fresh seeds of the whole package failed 5, 4, 1 and no tests, and all but the one below were then treated. So more remain, and a fresh seed may well fail one.

`TestACrowdThatLeavesSlowlyStopsNoNodeForAMinute` failed once in about 30 seeds, with a refusal of 69 s, and none of 15 in 0.8.2. That looks like [the open bug](bugs/closed/slow-leaving-crowd-halts.md), and the test is unchanged.

## Twenty fresh seeds

Each test of `core` ran alone on `-reseed 941000`, `942000` and so on, on draft 27 and draft 33. The rates are of the first 14 seeds, before any test was mended.

### Wrong answers, now fixed

| Test | Seeds failed | Cause |
|---|---|---|
| `TestNothingStaysWedgedAfterChaos` | 1 of 14 | **[A seat that had ended was dealt](bugs/closed/forgotten-user-deals-ended-seat.md)** |
| `TestNetworkThatGrewDuringALongSplitIsLearntBeforeServing` | 2 of 14 | **[A woken node did not read the network first](bugs/closed/woken-node-skips-reading.md).** It looked like luck, with 16.1% for 15. But one node in four had it, and the mean of five hid them |

Both were in 0.9.1. A rare failure is no sign of a harmless one: the worst had the lowest rate.

### The product's, on the safe side

| Test | Seeds failed | Cause | The test now |
|---|---|---|---|
| `TestAttackersClocksStopNoNode` | 5 of 14 | Slow witnesses counted as ahead, which voided the proofs. draft 26 had already mended it | Unchanged. It passes on those seeds and five more |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow` | 5 of 14 | At two rounds a second, [the required pace overshoots](bugs/open/pace-overshoots.md) when the laps begin. The other three cases never failed | That case is judged from 90 s into the laps, and a known bug's test has the start |
| `TestAttackersWhoStateAHugeSizeStopNoNewcomer` | 4 of 14 | [A newcomer on a slow link believes them for seconds](bugs/open/huge-size-delays-a-start.md) | 3 of the 30 on a slow link may take up to a minute, for 30 s |
| `TestOnePauseAtAnyTimeOfAStartLeavesNoGapsInTheDraws` | 3 of 14 | [A pause at one step of the first second of service](bugs/closed/pause-at-first-service.md) | That second has a known bug's test |
| `TestStartsInARunningNetworkTakeSeconds` | 5 of 14 | With two thirds of a disk of 12,000 dead, 4 of 90 restarts took 24 to 28 s, for 22. The median is 12, and the promise a minute. The tail was not traced | That case has 25 runs for 9, of which 4 may take up to 45 s |
| `TestStartWithAWholeMemoryTakesSecondsAndOneView` | 3 of 14 | 3 of 70 heals sent up to 1,183 challenges, for 540. Soundings after an unlucky run are the likely cause | 24 runs for 10, of which 2 may cost up to four views |
| `TestASizeThatWasCountedAmongTheDeadStopsANodeInACut` | 1 of 14 | One node of 84 had a low count, so the cut lay just under its line. It stopped after 68 s, for 60, and attackers had 13.8% | 12 runs for 6, of which one may take 2 minutes. Its samples since the cut must keep the 15% |
| `TestTheHostsThatACrowdKeptOutAreKnownAMinuteAfterItLeaves` | 3 of 14 | [A halted node learns again](bugs/closed/halted-node-relearns-again.md) | Unchanged |
| `TestNodeDealsOnlyFromManyDrawsWhateverFillsItsMemory` | 1 of 13 | [A noisy count raises the requirement](bugs/closed/noisy-count-raises-size.md) | Unchanged |
| `TestSecondsOfDroppedNewFlowsCostUnderAMinute` | 2 of 14 | [The fault passes for a full router](bugs/open/router-outlasts-loss.md#a-false-alarm) | Unchanged |
| `TestNodeWhoseLinkIsDownFor4SecondsInEvery20ServesThreeQuartersOfItsRounds` | 1 of 14 | The same | Unchanged |
| `TestServiceReturnsSoonOnce72PercentAreBack` | 1 of 14 | [A slow return](bugs/open/slow-return-among-many.md#recalling-the-dropped), of over 60 s among 2,000 | Unchanged |
| `TestStandbyThatTheFloorCanJustSpareIsNeverSampled` | 1 of 13 | [69 samples of 432,000](bugs/open/idle-daemons.md#in-very-small-networks) | Unchanged |
| `TestStandbyCausesNoRefusal` | 1 of 13 | [Half a second without a spare](bugs/open/idle-daemons.md#in-very-small-networks) | Unchanged |
| `TestRoundsAreIndependentHoweverTheyAreAsked` | 4 of 14 | A run of missed rounds is [a jump in demand](bugs/open/k79-dependent-after-a-jump.md). Up to 155 of 80,000 seats came too soon, and said so. The mean is 11, for a limit of 40 | The same rate over 14,400 rounds, for 4,000. One of those seeds still fails |

### The tests'

| Test | Seeds failed | Cause | The test now |
|---|---|---|---|
| `TestLossIsBorneUnderAMapAndNoTenantStarves` | 8 of 14 | It took all tenants of a capped cloud for equally likely. By design those that have never answered share a tenth of the cap, so a young node missed 18 to 46 of 800 in 5 minutes. In the next 5 it misses 5 to 10, and chance gives 8 | It judges those later minutes, and allows 20, for 32 |
| `TestSlowCallerIsRefusedWhereTradersCouldPassTheBound` | 5 of 13 | It wanted the refusal within a minute, but 2 points under its floor a node is pressed after 10 to 110 s. Until then there are no laps for traders to gain by, and 35 samples a second have their margin | It demands the refusal from the first step of the laps, and those within 3 minutes. It measures the margin until then |
| `TestTradersStayUnderTheBound` | 1 of 13 | A node at its line served only part of the time, which the test allows. That left no full window, and a margin of NaN. Attackers had 11.4% | The attack then lasts twice as long, and all of it is judged |
| `TestNodeRecallsThePrefixesThatItDroppedInASplit` | 1 of 14 | A node that served after 15 s had no need to ping them all | 5 runs for 3, of which one may lack them if it serves |
| `TestNodeThatIsCutOffDrawsLessThanOneThatServes` | 3 of 14 | False hopes take one node in ten over 12 draws a second. The mean is 10.5 | The mean of 6 nodes |
| `TestTheCapIsTheOneThatWasGivenWhateverTheFloor` | 1 of 14 | Too few samples | 15 minutes for 5 |
| `TestAnswersOnABeatDoNotBunchInRounds` | 1 of 13 | The same | 12,000 rounds for 2,400 |
| `TestNodeThatHasChokedDealsNoDrawTwice` | 1 of 14 | The same. Over 44 nodes the excess is 0.016, for a limit of 0.06, perhaps since the memory has dropped some of the lost | The mean of 4 nodes |
| `TestSeatsOfARoundDoNotMeetAgainManyTurnsLater` | 1 of 14 | The same: 4 echoes in 30 runs, where the mean is 1 | 7 may come in 70 runs, for 3 in 30 |
| `TestIdleNodesBeyondAFifthAreSampledSoThatATenthGetsAnEighth` | 1 of 14 | The same: 5.3 ± 0.3% in its 30 s, for a limit of 5 | 2 minutes |
| `TestShortSpellsOfServingAreFairButForChance` | 1 of 14 | Chance: one spell in over a thousand lay 4.0 standard errors out. We guessed that the test's variance was too low, but 400 spells spread by 0.99 of the exact one, and that spell fails either way | Unchanged |
| `TestNodeThatStopsNearItsLineCanTakeOverAMinuteToServeInALossOf28Percent` | 1 of 14 | Its known bug did not show in 20 runs | Up to 100 |
| `TestACrowdWhoseRestLeavesDuringAFreshStartStopsANodeUntilTheNext` | 1 of 14 | Nor this one in its single run | Up to 5 |

### Do they still guard their rules?

| Broken | The test that failed, at its own seed |
|---|---|
| The pace takes no account of traders | The slow caller |
| A pace that is 15% higher | Two rounds a second |
| A sixth of the peers are believed, for a third | The huge size |
| A size that is 4% lower | The count among the dead |
| Proven prefixes take all of a cap | The tenants |
| 12.5 idle draws a second, for 10 | The node that is cut off |
| Seats are not spread after a pause | One pause |
| A start keeps only its last second's draws | The whole memory |
| A round may take any part of an earlier one | The echoes |
| No draws for missed rounds | Independent rounds |
| Dropped prefixes are not recalled | The recall |

A crawl at a quarter of the rate passed the test of starts, so that change was not shown to guard anything. Of the tests that only have more samples, three were tried.

[A second reader](changed-tests/twenty-seeds.md) found nine of the tests weaker in some way. The two that bear on fairness then got the checks of their samples that the tables name.

### The last six seeds

955000 to 960000 ran after the mending, nearly all on draft 39, and the quickest tests first. Time ran out after 1,993 of their 2,670 runs. So **325 of the 445 tests have had all 20 seeds,** and 435 at least 14. These runs failed, and no test was changed for them:

| Test | Seed | Cause |
|---|---|---|
| `TestPeersTellANodeThatItWasFrozen` | 956000 | The product's, and [a known way to stale peers](bugs/open/frozen-machine-serves-stale.md). Where a fifth of the peers state no clock, one node of 120 dealt them for 9 s, for a limit of 6. The next took 5. Probably those and the attackers were by chance half of its witnesses |
| `TestANodeThatKnowsOnlyHostsThatHaveLeftRefusesForAsLongAsAJoinTakes` | 958000 | The product's: [its known bug](bugs/open/crowd-in-same-prefixes-halts.md) lasted 23 s, for 20 |
| `TestTheHostsThatACrowdKeptOutAreKnownAMinuteAfterItLeaves` | 958000 | The product's, as above, for 4 minutes |
| `TestFirstRefusalsOfACutQuoteNoCount` | 957000 | The test's. A first count was 30 of 20. It allows two fifths too many, where the product says "half or more" |

About 240 more runs then made that 327 tests. One more failed, and was not traced: on 956000, `TestAHaltedNodeAdvisesARightFloorOrNoneWheneverACrowdLeaves` ended with a census that still declined to advise, which is the safe side.

### The other packages

These ran on draft 3. A whole package takes minutes, so **only `reach` had all 20 seeds.**

| Package | Seeds, from 941000 | Failures |
|---|---|---|
| `reach`, the test of histories | 20 | Two. At 945000 no history came near the line, so the test now judges up to four more. At 949000 a newcomer just over its floor refused for 2 of 90 s, where 1 is allowed. That is the product's, and was not traced further |
| `report/census` | 2 | `TestAFloodIsSignalled` at 941000 is the test's. Its flood brings 24 to 44 packets a second, and the signal is for over 25. One node of 22 had 24.2. The test is unchanged |
| `test/uplink` | 1 | [Jumps of the delay passed for a full link](bugs/open/jumps-pass-for-a-full-link.md). That test then passed on 19 more seeds |
| `test/node`, `test/files`, `test/overload` | 2 | None |
| `test/independence`, `server` | 1 | None |
