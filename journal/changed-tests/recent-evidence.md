# Tests changed with the rule of recent tries

[No try is taken back for a stall](../recent-evidence.md) any more.

| Test | Change | Why |
|---|---|---|
| `TestStallsAreNotTakenForACut` | A node whose challenges left 4 s late or more may say `catching_up`. That was allowed only if the stalls took over 10 s together. It still may not say `cut_off`, and must serve as soon | It is the cost of the rule |
| `TestThinLinkTellsABearableLossFromACut` | In its one case with half of the memory dead and a full link, the node may say `catching_up` for 5 s of 2 minutes, and keeps its proof. The other cases and the notice of the cut are the same | It gets about 30 tries a second there, which can be too few to rule out a deep cut in 17 s |
| `TestPauseInTheFirstSecondOfServiceLeavesTheDrawsEven` | It asserts what was expected to fail | The bug is gone |
| `TestANodeWhoseChallengesAllLeaveLateSeatsNobodyAndStops` | Replaced by `TestANodeWhoseChallengesAllLeaveLateServesOnlyIfItsPeersAreStillInTime`, which bounds the attackers' share at 12.5% at every lateness from 2.25 to 8 s | Late draws are now counted, so they may give seats |
| `TestCutOfThreeTenthsCanTakeOverTwentySecondsToNoticeAmongGhosts` | It asserts the 20 s, under another name. A new test shows the bug on a slow link | That part of the bug is gone |
