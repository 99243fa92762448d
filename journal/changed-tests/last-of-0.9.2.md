# A second reading of the last changed tests

The reader wrote none of these changes. It read the diffs from 44467e40 to 9389ee2e, a few earlier ones, and the reasons in the journal. Nothing was run, so rates of failure are the authors'.

| Test | Verdict |
|---|---|
| `test/clocks`: no peer leaves in an unseen freeze | **Weaker without a sound reason.** A stale peer passed after 4.4 s, for a limit of 4, and the suspected cause was taken out of the test, untraced. The new judge does not need a leaver, but peers do leave during freezes. The case should come back, or be an expected failure |
| `test/clocks`: the pace counts from 20 s after the readers begin | **Weaker without a sound reason.** It skips the time in which the node refused for 3 to 7 s, in 3% of the runs. That was not traced. If it is gone, as 210 runs suggest, the wait is not needed. The properties now also skip the 30 s of the launch |
| `TestNothingStalePassesInRealTime`: one poll a second, for four | **Weaker without a sound reason.** The load was cut after a client got no result for a minute. The comment blames rationing, but that was not traced. Twelve runs passed at the old load too, so ten at the new one show nothing |
| `TestNoPeerIsOlderThanIsStated`: twice the time where many clocks are wrong or unstated | **Weaker without a sound reason.** The limit was doubled for half of the seeds after 4 of 4,000 faults passed it. The cause is known, but the README still says about 2 s and two round trips, and the list of changed tests omits it |
| `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss` | **Weaker without a sound reason,** in one point that is not listed. One refusal now excuses a window from the margin, though the caller got 99% of its samples. The mean share is still judged. It is stricter on bursts, new names and large rounds, and has 15 cases at the deepest loss, for 21, and 5 at the floor |
| `TestNodeStopsOverItsLineOnlyJustAfterAShortSpell`: 75.5% left, for 76 | **Slightly weaker, and no reason is recorded.** It moved along with a change to the gate. The two cases that must stop are easier, and the three that must serve are harder |
| `deep-loss`, `trade`, `quarter-lost`, `quit-ahead`, `slow-rolling-restart`, `TestTheDeepestLossesThatMustBeBorne` | Weaker because the promise moved from 28% to 24%. The first three lose only 22%, so of these only the two cases among 500 nodes try the promised depth |
| `test/clocks`: a step every 8 s through the daemon | Weaker than the 4 s of its first form in virtual time, for a known cost to callers of `Sample`. Stricter than the 32 s that it replaced. The library alone keeps 4 s |
| `TestViewIsWholeHoweverTheStepsFall`, `TestDrawsFollowARoundThatIsRefusedForItsMinDistinct`, `TestASlewedClockCostsNoRound` | Weaker, as costs of the margin for freezes. The first two are listed. The third waits two minutes for one, since a gain is now kept for up to 60 s |
| `geth-protocol.patch` | Sound while the bug stays open. No check changes, but the program does, so it shows nothing about applications that lack the protocol. Their test is still expected to fail |
| `TestPausedDaemonReturnsNoStalePeer` | As strict. It takes off only the standing margin, and so judges the same true time |
| The restart in `TestADaemonsAnswererLearnsWhatHasHappenedSinceItsClear` | Of a replaced rule, and as strict: a new case demands the end after a restart and a reply. An answerer that was replaced unawares before the restart now goes on, as its bug's file says |
| `TestOldNodeServesThroughALossOf24PercentUnderChurn` | About as strict. Thirteen nodes must each serve 95%, for a pooled 95%, but the fourteenth may serve nothing |
| The test of rounds larger than the network, and the expected failures for late notice, new names and an overshooting pace | Sound. The first demanded a bug, and its successor demands service and fairness. The others follow what is left of their bugs |
| The rest: the core's other callers and limits, `reach`, `presence`, the advice, the store, published files and their patch, geth, the server, the contract, the uplink, the known issues, TypeScript | As strict or stricter. The runbook's test no longer tries a `shrunk-at` near its greatest value |

`lab/check`, `lab/sim/testdata` and `audit` had no changed or deleted file. Not read: new test files, and most of the product's code. Tests that were only added to old files were skimmed.

## What was done about the six

| Test | Outcome |
|---|---|
| `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss` | Restored, and passes |
| `TestNothingStalePassesInRealTime` | Restored to four polls a second |
| The wait of 20 s before the pace counts | It stays. Without it the library's readers lost over a twentieth in 2 runs of 30, so the fault is there still. It is untraced, and among the known issues |
| `TestNodeStopsOverItsLineOnlyJustAfterAShortSpell` | It stays at 75.5%. At 76% a node that must stop after a short spell no longer does within 15 s. Whether that rule should reach so far over the line is undecided |
| The leaver in unseen freezes, and the doubled limit | They stay, and the README states the longer times. Both are [the open bug](../bugs/open/frozen-machine-serves-stale.md) of a long freeze |
