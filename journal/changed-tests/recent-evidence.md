# Tests changed with the rule of recent tries

[No try is taken back for a stall](../recent-evidence.md) any more.

| Test | Change | Why |
|---|---|---|
| `TestStallsAreNotTakenForACut` | A node whose challenges left 4 s late or more may say `catching_up`. That was allowed only if the stalls took over 10 s together. It still may not say `cut_off`, and must serve as soon | It is the cost of the rule |
| `TestANodeWhoseChallengesAllLeaveLateSeatsNobodyAndStops` | Replaced by `TestANodeWhoseChallengesAllLeaveLateServesOnlyIfItsPeersAreStillInTime`, which bounds the attackers' share at every lateness from 2.25 to 8 s | Late draws are now counted, so they may give seats |
