# Tests that changed with the one size

A second reader's verdicts on the tests that [the rule](../one-size.md) replaced. The reader did not write it.

| Changed or deleted | Verdict |
|---|---|
| `reach`: spans, fading, day-long sizes and lapsing confirmations (25 tests) | Rule replaced. `TestASizeCountsOnceItHasHeldFor50Seconds`, `TestNeitherTimeNorARestartNorAFloorLowersASize` and the tests of the timer's steps cover the new one. `TestNoHistoryMakesANodeUnfairOrHaltsItBeyondOneWord` is stricter than any of the old, since it judges by true sizes. |
| `core`: the 11 tests of warnings | Each has a twin of stated sizes in `stated_test.go`, with the same limits. `TestANewcomerInACutNeverServesIfHalfOfItsPeersAreInformed` is new. As strict. |
| `core`: `confirmed_test.go`, `passed_crowd_test.go` | Rule replaced, by `sizes_test.go`. Two tests now demand the halt that they used to forbid, which is the decision itself. |
| `TestVisitStopsNobody`, and the two of visits after a restart or a reset | **Weaker, by the rule.** Only visits of 30 s, or of under 30%, must stop nobody. A visit of 44 s was added after this reading. |
| `TestNodeThatStartsAmongOlderPeersServesOnlyWhileTheyDo` | **Weaker.** A newcomer among pressed peers of 0.8 now waits, where it served. That costs time and no fairness, and ends with the upgrade. The restart is gone. Its floors had been narrowed, and were restored after this reading. |
| `TestSecondLossIsBorneSoonAfterTheFirstIsAccepted` | As strict for a person's word. The timer's half moved to `TestAConfirmedFloorLetsNoNodeServeInACutAfterAGrowth`. |
| Five tests that had a confirmed floor, and now `MinReach: floorAlone` | The same assertions, but no longer under the defaults. Under those, a crowd that leaves now halts. |
| `TestAVisitJustAfterASignedFileStopsNobody` | Rule replaced. It now demands the halt and its cure, at a newcomer too. |
| `test/files`: confirmations, resets, upgrades | Rule replaced, case for case. The upgrade test covers two more formats. The test of a map that comes during a visit went without a successor, and its case now halts. |
| `store`: formats 6 and 7 | As strict: both fixtures open, with every size. |
| The lab's `cuts.go` and `borne.go` | Stricter under a stale floor, where it now demands refusal and service alike. Its new allowance is the rule: a node may go by visitors after 45 s, and must after 3 minutes. |

## On real daemons

A network of 21 with a floor of 16 grew to 40. All were killed 3 s after they had taken that size, and 20 came back. All refused, as did three newcomers, one of which ignored publishers and one had a lower floor of its own. A reload changed nothing. One `network set` had them serve in 14 s, and the one that ignored publishers within a minute. The cure outlasted a reload, a restart, `SetMinPrefixes`, a node's being off and a disk from before it.

## The limits

We could refute neither. A crowd that leaves and a cut after a growth differ in no packet, and nor do an eclipsed newcomer and one in a small network.

**A long cut wears the second down.** Of 40 daemons with a floor of 16, 22 were left, and were replaced one by one with empty disks. Newcomers refused until only 5 of the 22 knew the size, and then served beside old nodes that still refused. At 3% churn a minute, under a third know it after about half an hour. To leave those who state nothing out of the count would mend that, but at a launch only attackers state anything.

## A later reading

These changed after the first reading. Another reader judged them, who wrote neither them nor the rule.

| Test | Verdict |
|---|---|
| The histories' memories, which were made less dead after three seeds had failed | **Weaker, and it hid a wrong answer.** They are restored, and [the rule is mended](../one-size.md#how-a-size-is-counted). |
| `TestANewcomerAmongJustAThirdOfInformedPeersSoonStopsForGood` | **Weaker than the promise.** It left the first minute unjudged, among a little over a third. As `...NeverServes` it judges 100 starts from the first step, among just a third. Two of them served, so [the rule has changed](../one-size.md#what-peers-state). |
| `TestALieThatANewcomerHasBelievedEndsWithItsEclipse` | New, and sound. It demands that a lie is believed under the stale floor, so its 40 s for the cure are really tested. |
| The visit of 44 s | New. It shows that such a visit stops nobody on its seed, and not that it counts for nothing: see the next row. |
| The audit's `erode`, whose visit went from 60 s to 35 s | Rule replaced, and 35 s is just the rule's edge. We tried 44 s, and a daemon's size rose from 35 to 41, which failed `stated reach` on one round. Nine counts take 50 s, but a visit need only touch the first and the last, and each looks 3 s back. So a visit of over 35 s can count in part. The manual now says so. The rule was left, since whoever can stay for 36 s can stay for 50. |
| The audit's `hearPeers` | **It could not fail.** It skipped a node from the first second in which that served, which is the very fault that it looks for. It now holds every node that was never reset to its peers' size. A daemon that was built to ignore its peers fails it on 159 rounds, and `erode`, `shrink`, `signed` and `cures` hold it. |
| `TestDoubts` in `policy_test.go` | Rule replaced: `shrunk-at` ends a halt, and a confirmation does not. Each way has a row for both outcomes. The rows on the unit are in `TestDoubtsAboutTheUnit`. |
| `TestLowerFloorEndsALastingLoss` of the commands | Rule replaced. Only the file differs, and the limits are as they were. |
