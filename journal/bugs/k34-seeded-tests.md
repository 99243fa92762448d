# Tests that passed by their seed

Readers of the changed tests named three, and a developer found three more, which failed after one unrelated random draw. Each was run on many seeds.

| Test | Over many seeds | Fault | Change |
|---|---|---|---|
| MostlyDeadDiskIsStillAWayBack | A fifth of 200 failed | [The system's](dry-leads-hold-a-start.md) | Same limit, 24 seeds |
| OnlyADiskThatIsNotFreshIsRenewedByACrawl | By calculation, 64 pings reject a disk with a fifth dead once in eight, and the node then crawls | The test's | 100 starts for each case. Every fresh disk and 72 stale ones must be taken, and at most 5 misjudged |
| CallerOverItsQuotaIsStillToldOfSomePeers | 9 of 60 had a list of 15 tips, and the rest 16 | The test's: lists are cut by bytes | 21 seeds. The median's shortest list must have 16 tips and **each 15, which is one fewer** |
| NewcomersGetWholeListsUnderAFloodOfPulls | 45 to 50 of 50 in 40 seeds, against 45 | The test's: too few newcomers | The same nine tenths, of 500 |
| StatedErrorsCoverTheTruthThroughGhosts | Of 500 intervals, 23 to 36 missed. In 600 runs one error was just over half of its value | The test's: too few runs | 200 runs. A seventh may still miss, and **2 errors may be that wide, where none of 60 could** |
| NoNodeServesWhileClearlyUnderItsFloor | All of 1,000 passed | None shows | None |

The interval for the largest holder's share covered 93% of the 500, not 95%. That is two standard errors out, and was not followed up.
