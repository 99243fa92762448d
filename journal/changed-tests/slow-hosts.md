# Tests that the rules for slow hosts have changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestNodeThatKeepsTakingBackItsTriesCannotSayThatItIsCutOff` | It showed an open bug. Its case now must say `cut_off`, on 12 seeds, as `TestNodeWhoseChallengesKeepLeavingLateSaysThatItIsCutOff` | [What is left](../bugs/open/starved-node-says-catching-up.md) has a test of its own |
| `stall`, in those and `TestNodeThatKeepsTakingBackItsTriesNoticesASplitInTime` | It stalls after the next step that runs the timers | [A step may now only wait for replies](../slow-hosts.md#the-rules). It sends no challenges that could leave late |

## A second reading

Both are as strict. The former expected failure keeps its cut and its 20 s, and now asserts the right word. `stall` waits for a step that sends challenges, which is the case that these tests are about.

`TestNodeWithLongStepsStartsServesStopsAndHealsForLittleMoreWork` is new with these rules. It first gave a heal 90 s, and now gives it the 2 minutes of a start. **That is weaker,** and the price of [a lower limit on a step's draws](../slow-hosts.md#the-limit-of-the-second-rule). Without the rule, such a node never heals. While it was being written, its least share of rounds dealt also went from 75% to 60%.
