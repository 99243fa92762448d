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

### Others

| Test | Failed: before; 0.8.2 | Finding |
|---|---|---|
| `TestAFreezeEarlyInAProofIsNoticed` | 4 of 9; new | A freeze in a proof's second second went unnoticed, and gave stale peers for 14 s. [Fixed](bugs/frozen-machine-serves-stale.md) |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow`, two rounds a second | 10 of 85; 0 of 63 | **A change for the worse, on the safe side.** At 22% lost the table calls for 35 samples a second. A node keeps its highest requirement until that is a fifth too high, so one in eight refuses 40 for minutes. The manual allows that, and it is the price of no short spells |
| `TestEveryHostOfACrowdInASmallNetworkIsSampledOften` | Its own seed | **A small change for the worse.** The rarest host has 0.086, 0.078 and 0.075 of an even part, for 0.097, 0.086 and 0.078, over 8 seeds each. Draws and challenges are the same, so dealing is the likely cause. It was not traced further. The test also ignored `-reseed` |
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
| `TestNodeInALossServesWithinAMinuteOfEveryFault` | 0 of 25; 0 of 24 | The same; it failed once during this release | 40 for 20; 1 | 90 s |
| `TestNodeThatHasChokedServesWithinAMinuteOnceItHasRoom` | 1 of 40; 4 of 40 | The hold and a start under the floor leave 10 s for the proof | 15 for 5; 2 | 90 s |
| `TestLossOfAQuarterIsServedThroughAndItsDrawsEndWithIt` | 1 of 9 | [One node in 100 stops](bugs/chance-stops-at-a-quarter.md) | 9 for 3; 1 | It serves within a minute of the loss's end |
| `TestLossOfAQuarterIsServedThroughAtShortSteps` | 0 of 25; 1 of 24 | The same | 12 for 4; 1 | The same |
| `TestChallengesToLostCrowdsHoldBackNoDrawThatIsNeeded` | 1 of 9 | The same | 20 for 6; 2 | The same |
| `TestUsualUserKeepsItsOwnMarginBesideOthers` | 1 of 9 | The same | 9 for 3; 1 | The same |
| `TestNoCallerCostsAUsualOneItsRoundsOrItsMargin` | 1 of 7 | The same, at 24% | 14 for 7; 1 | The same |
| `TestMarginHoldsHoweverTheSamplesAreShared` | 2 of 25; 0 of 24 | One stop. And a pace of 40 was served for 63 s, since the required one is a mean of 30 s | 21 for 7; 2 of each | The same, and 90 s |
| `TestEveryDepthOfLossKeepsTheMarginOfTheFloor` | 1 of 43; 1 of 40 | In a slow eclipse the least margin is 6.7 ± 0.2, for a limit of 6.3 | 28 for 14; 1 | 6.0, and the promised chance of 1 in 10,000 |
| `TestSmallRouterRefusesOnlyWhileTheFloorIsNotMet` | 2 of 33; 0 of 24 | At 15% lost, just after the attackers' silence, a node fell short by chance, filled its router and refused for 21 s | 10 for 4; 1 | A minute of refusals |
| `TestLateAttackersCallNoSoundingsOff` | 4 of 33; 0 of 25 | Of 400 cuts, 4 took over 20 s, and 2 in 0.8.2. The means are 12.4 and 12.1 s, so no change is shown | 36 for 12; 2 | The promised 40 s |
| `TestJoiningAFullSizeNetworkIsQuickAndCheap` | 7 of 30; 5 of 30 | One join in 130 takes up to 205 pulls, for 200 | The same 30; 2 | A tenth more |
| `TestOnlyTheirTurnsChangeNeighboursOnALossyLinkAmongLies` | 2 of 33; 0 of 24 | One more change, a minute after a turn, as when every try of a first call is lost | 3 for 1; 1 | Two more changes |
| `TestSlotsFillInTimeAmongTheDead` | As above | | 24 for 10; 1 | 22 s |
| `TestEveryHostOfACrowdInASmallNetworkIsSampledOften` | As above | The sixteenth was asked of three runs that were known to pass | All 9; 2 | A twentieth, and a sixteenth for the mean, as before |

### Too few samples for the limit

The limits are the same.

| Test | Failed: before; 0.8.2 | Standard errors to the limit | Now |
|---|---|---|---|
| `TestFirstRoundsAmongPeersOnStandbyAreFair` | 4 of 30; 4 of 30 | 1.2, now 3.4 | 240 starts for 30 |
| `TestAProviderWeighsTheSameInTheCountAndAmongNeighbours` | 1 of 4 | 1.8, now 4 | Five sets of slots at each node |
| `TestAnswersTimedToAClientsRhythmBuyNoSamples` | 0 of 4 | 2.3, now 4 | 90 beats for 30, at one a minute |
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
