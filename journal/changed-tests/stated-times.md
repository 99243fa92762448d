# Tests changed for one clock and stated times

A second reader's verdicts, from the diffs and from a trial on 16 daemons. The decision is [stated times](../stated-times.md).

| Tests | Verdict |
|---|---|
| Three in `leap_test.go` | Rule replaced by the three in `gains_test.go`, with the same seeds, steps and limits. The pause between two readings is now tried three times |
| `TestAFreezeCountsBeforeEitherClockIsSet`, an expected failure | No clock can pass it. Peers now show such a freeze, in `TestNothingStalePassesTheCheckAndThePaceReturns` |
| `TestEventIsDueByItsNumber`, `TestEventsAgeCountsFromWhenItWasAskedFor` | Rule replaced: a message states its time. `TestAStreamsOriginFollows…` and `test/clocks` hold that |
| `TestDaemonWithoutLookAhead`, `TestADaemonWithoutPipesIsAskedForOneAgain`, `TestPollsStopWhileTheReaderIsAway` | Deleted with the support for such daemons, which a new test says is refused. Streams of 0.8.2 were refused too when this was read, and are now served (`unstated_test.go`, not read here) |
| `TestClockSetForwardCostsOnlyTheRoundOnItsWay` | Stricter: every way to ask, a step of 1 s too, and a new round in place of a refusal |
| `TestStreamMarksAnExpiredRoundAndEndsWithClose` | As strict: three late rounds are what it now takes to reach the same refusal |
| `TestBunchIsSpacedOut…` | As strict: its 100 ms is the deleted constant |
| `TestClockSetBackDoesNotFreshenARound`, `TestLateVoteReplacesOnly…`, `TestADaemonsWord…`, `TestTheClientRefusesForADaemon…` | As strict, on the new types. No test now has a peer whose date has passed while its age is low, and the client no longer goes by that date |
| `TestNeighboursThatAreReadAfterTheClockWasSetBack…` | Rule replaced by the same test of a step forward. A step back hides no age, which the test before it holds |
| `TestAClientThatIsPausedYieldsNoOverdueSingleRound` | As strict: the pause still falls between the draw and the yield |
| `TestSampleJSON` | Stricter |
| `TestAPollThatWasOpenInAPauseGivesNoOldPeers` | Another refusal, and still no old vote. Stricter, in that the schedule must go on |

`TestStepsOfTheDateCostUnderATwentiethOfTheRounds` makes two steps, far apart. The twentieth does not hold for frequent steps of the application's own date, since each costs the polls in flight. At a step each second the trial lost 15 of 73 polls on the socket, and 49 of 73 with a round trip of 300 ms. Steps of the daemon's date alone cost no poll. Nothing stale passed in any phase, and the pace was back within 3 s.
