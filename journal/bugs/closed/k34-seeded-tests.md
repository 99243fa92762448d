# Tests that passed by their seed

Readers of the changed tests named three, and a developer found three more, which failed after one unrelated random draw. Each was run on many seeds.

| Test | Over many seeds | Fault | Change |
|---|---|---|---|
| MostlyDeadDiskIsStillAWayBack | A fifth of 200 failed | [The system's](dry-leads-hold-a-start.md) | Same limit, 24 seeds |
| OnlyADiskThatIsNotFreshIsRenewedByACrawl | By calculation, 64 pings reject a disk with a fifth dead once in eight, and the node then crawls | The test's | 100 starts for each case. Every fresh disk and 72 stale ones must be taken, and at most 5 misjudged |
| CallerOverItsQuotaIsStillToldOfSomePeers | 9 of 60 had a list of 15 tips, and the rest 16 | The test's: lists are cut by bytes | 21 seeds. The median's shortest list must have 16 tips, and **each 15**: a list ends early at a host at another port, which takes twice the bytes |
| NewcomersGetWholeListsUnderAFloodOfPulls | 45 to 50 of 50 in 40 seeds, against 45 | The test's: too few newcomers | The same nine tenths, of 500 |
| StatedErrorsCoverTheTruthThroughGhosts | Of 1,000 intervals, 45 to 59 missed, and one error was just over half of its value | The test's: too few runs | 300 runs, of which a tenth may miss, where a seventh of 60 could. No error may be that wide |
| NoNodeServesWhileClearlyUnderItsFloor | All of 1,000 passed | None shows | None |
