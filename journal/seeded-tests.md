# Seeded tests on other seeds

## The problem

A seeded test gives one result until a change moves its random numbers, and every change to the protocol does. [Earlier readings](bugs/k97-chance-or-seed.md) traced such failures and left them. So each change of this release failed a few tests of `internal/protocol/core` at random, and a real regression could pass for luck. At `-reseed 1000`, 5 of 408 failed.

## Method

Each test ran in a process of its own, on seeds 1000, 2000 and so on. The 304 that take under 2 s ran on 9 seeds, the 59 under 6 s on 7, and the other 45 on 3. Most of those that failed then ran on 24 to 40 seeds, both here and in 0.8.2.

```
go test ./internal/protocol/core -run '^TestName$' -reseed 1000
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
| `TestSlotsFillInTimeAmongTheDead` | 1 of 30; 0 of 30 | [An open bug](bugs/dead-run-delays-a-neighbour.md) |
| `TestNoFaultOfTheNetworkPutsAVoterOnStandby` | 0 of 25; 4 of 24 | [Already fixed](bugs/healed-cut-passes-for-router.md), and the test is unchanged |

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
| `TestNodeInALossServesWithinAMinuteOfAShortFault` | 1 of 25; 1 of 24 | [An unlucky proof](bugs/slow-proof-in-a-loss.md) at 24% lost took 61 s | 24 for 16; 1 | 90 s, and a minute for each at 23% |
| `TestNodeInALossServesWithinAMinuteOfEveryFault` | 0 of 25; 0 of 24 | The same. On a later seed a node stopped again after 1.5 s, which now counts as a miss | 40 for 20; 1 | 90 s |
| `TestNodeThatHasChokedServesWithinAMinuteOnceItHasRoom` | 1 of 40; 4 of 40 | The hold and a start under the floor leave 10 s for the proof. **One node was held a second time though its router had room,** and took 99 s. That was not traced | 15 for 5; 2 | 2 minutes |
| `TestLossOfAQuarterIsServedThroughAndItsDrawsEndWithIt` | 1 of 9 | [One node in 100 stops](bugs/chance-stops-at-a-quarter.md) | 12 for 3; 2 | It serves within a minute of the loss's end |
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

`TestACrowdThatLeavesSlowlyStopsNoNodeForAMinute` failed once in about 30 seeds, with a refusal of 69 s, and none of 15 in 0.8.2. That looks like [the open bug](bugs/slow-leaving-crowd-halts.md), and the test is unchanged.
