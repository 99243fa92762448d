# Tests that changed with the stated pace, seats without owners, and open rounds

A second reader's verdicts. The reader wrote none of these rules.

| Changed or deleted | Verdict |
|---|---|
| `core`: `pressed_retries_test.go`, `pressed_recovery_test.go`, and the tests of trials, pauses and misses in `pressed_callers_test.go` | Rule replaced. They tested the judge of callers, which is gone. `TestOnlyThePaceThatARequestStatesDecidesWhetherItIsServed` shows that no history counts, and `TestStatedPaceHasItsMarginAndIsNotServedInShortSpells` keeps the margin. |
| `TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy`, `TestMarginHoldsHoweverTheSamplesAreShared`, and the audit's slow caller | Stricter for a caller that states its pace: it is refused at once, within a minute for three, and within 30 s for 75. |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow`: a caller that misses three rounds in four, and one beside requests that can't be met | **Weaker, by the rule.** A slow caller that states nothing, or a slow reader of a fast stream, is now served under the floor. The threat model's table has what it risks. |
| `TestRoundsAreIndependentHoweverTheyAreAsked`: the limits for several users | Stricter: 20 to 62 challenges a second, for 81 to 320. Thirty users may no longer come too soon. |
| The same test's troubled cases | **Looser.** Their challenges are averaged over five minutes, for one, at the same limits, since one minute had 88 for a limit of 75. That is a limit on cost, and the checks of independence are as they were. *The author has since put one minute back for all but the two cases with a third dead, and lowered their limits to 72 and 105. Before any change to dealing, 21 single minutes of those cost up to 81 and 156, for limits of 75 and 110.* |
| `TestSeatComesAgainToACallerOnlyAfterItsRestUnlessTheRoundSaysSo`, `TestEverySeatThatComesAgainEarlyIsCountedTooSoon` | Rule replaced: a seat is now followed for each caller. The second is stricter, since it takes the worst case for open rounds. |
| `TestSecondUsersRoundsAreApartFromItsFirstOn`, `TestGreedyCallerUsesUpNobodyElsesDraws`, `retire_test.go` | As strict. Each keeps its old case for the users of one caller. |
| `TestAUsualUserGetsItsShareBesideAGreedyOneInEitherOrder` | Deleted with the shares. The test of a greedy caller has the property. |
| `TestRoundsSayTooSoonUntilTheDrawsHaveFollowedAJumpInDemand` | As strict. Four clients are no jump any more, so one takes larger rounds. |
| `dropped_test.go`, and the tests of marks in `due_test.go`, `client/pace_test.go` and `server/pollstream_test.go` | Rule replaced, and stricter: they count the seats that come early, where the old ones demanded a mark. `wantRested` allows five more than chance gives, since two seats can look alike. The exact check is `TestEverySeatThatComesAgainEarlyIsCountedTooSoon`. |
| `TestWhatAStallOrARefusalCostsAReaderOfWhenDue` | Stricter: 5 rounds, for 14. |
| `server/bunch_test.go` | Rule replaced. A round may be used up to a bunch later than it was dealt for, which only lengthens a rest. Earlier still fails. |
| The audit's `independentUsers` | As strict. The node's own nameless rounds would now hide a repeat, so chance is from other nodes'. |

## On real daemons

Among 151, callers used the JSON API for 90 s: four names at 20 rounds a second at one node, thirty at 4 at another, a nameless one, a stream that was reopened every 2 s, and callers that held 3 or 8 rounds and dropped 5 to 50%. In the last minute, the peers that rounds up to 19 apart shared were 0.99 to 1.01 times chance for each caller that we printed, and none of those had a round marked. It was the same at 23% lost. The node of four names drew 32 a second, and that of thirty 40.

In that loss, a pace of 20 was refused by `Sample`, by both commands, and by a stream of a round a second even if it claimed 500. A pace of 45, or none, was served at once. Negative and huge values of `pace`, `open` and `missed` did no harm.

One oddity: a call for 1,000 peers with no pace was served, and the same call with a pace of 100 was refused, though the manual takes the first for 80.

## A later reading

The two cases with a third dead average five minutes, at limits of 72 and 105 for 75 and 110. That is stricter on the mean, and blind to one costly minute. The old limits held by the luck of their seed, since single minutes passed them before any change. Neither is a promise, and the checks of independence are untouched. So it stands.
