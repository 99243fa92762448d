# Tests that the rules for slow hosts have changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestNodeThatKeepsTakingBackItsTriesCannotSayThatItIsCutOff` | It showed an open bug. Its case now must say `cut_off`, on 12 seeds, as `TestNodeWhoseChallengesKeepLeavingLateSaysThatItIsCutOff` | [What is left](../bugs/open/starved-node-says-catching-up.md) has a test of its own |
| `stall`, in those and `TestNodeThatKeepsTakingBackItsTriesNoticesASplitInTime` | It stalls after the next step that runs the timers | [A step may now only wait for replies](../slow-hosts.md#the-rules). It sends no challenges that could leave late |
