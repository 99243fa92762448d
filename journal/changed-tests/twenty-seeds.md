# Second reading: the tests that twenty fresh seeds changed

Read at draft 1, draft 17 and draft 25, by a reader who wrote none of them. Nothing was run, and the author's rates of failure were not checked.

| Test | Verdict |
|---|---|
| `TestASizeThatWasCountedAmongTheDeadStopsANodeInACut` | **Weaker, on the side of fairness.** One node of 12 may serve for two minutes, where the limit was one, in a cut that gives attackers 14.6%. The test does not judge that node's samples, and no expected failure shows the late stop |
| `TestSlowCallerIsRefusedWhereTradersCouldPassTheBound` | **Weaker.** The caller may be served for up to 3 minutes, until the laps begin, where it was one. The comment's reason is sound, since traders gain only in laps. But the test does not measure the margin in that span |
| `TestNodeServesOnlyAsDeepAsItsSamplesAllow` | **Weaker.** Past a loss of 20%, service is judged only from 90 s after the laps begin. An expected failure shows the refusals in those 90 s, with no bound on them. The refusal at the deeper loss is demanded as before |
| `TestLossIsBorneUnderAMapAndNoTenantStarves` | **Weaker early, stricter late.** Tenants are counted in minutes 6 to 11 of the loss, where it was 1 to 6. One in 40 may be left out, for one in 25 |
| `TestAttackersWhoStateAHugeSizeStopNoNewcomer` | **Weaker on a slow link:** 3 of 30 may take a minute, for 30 s. An expected failure shows the cause. All must still serve, and go on serving |
| `TestStartsInARunningNetworkTakeSeconds` | **Weaker for a spoiled disk among 12,000:** 4 of 25 may take up to 45 s. The other cases are as strict |
| `TestStartWithAWholeMemoryTakesSecondsAndOneView` | **Weaker in cost only:** 2 of 24 may send up to four views' challenges |
| `TestOnePauseAtAnyTimeOfAStartLeavesNoGapsInTheDraws` | **Weaker:** it leaves out the first second of service. An expected failure has that second, with a bound |
| `TestNodeRecallsThePrefixesThatItDroppedInASplit` | **Weaker:** one of five may lack any number, if it serves. Without the recall all five would miss, so it still guards that |
| `TestNodeThatHasChokedDealsNoDrawTwice`, `TestNodeThatIsCutOffDrawsLessThanOneThatServes` | The same limits, on the mean of 4 and of 6 nodes. As strict for a fault that all nodes have |
| The cap, rounds with misses, echoes, answers on a beat, traders and histories | As strict: more samples, at the same limit or rate |
| The two expected failures that try more seeds | As strict |

`TestShortSpellsOfServingAreFairButForChance` was changed and then put back.
