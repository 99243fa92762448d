# The tests of a quicker start

A second reader's verdict on af34628a to 41ba38a3. The reader did not write them.

| Test | Change | Verdict |
|---|---|---|
| `TestNewViewIsDrawnAtThreeTimesTheUsualPaceUnlessTheHostIsIdle` | An idle host may send 320 challenges in 1.5 s | As strict for the new rule. The old bound stands for a busy host, and for all but the three busiest spans of an idle one |
| `TestStartWithAWholeMemoryTakesSecondsAndOneView` | 8.5 s in all, for 7 s to the proof and 1.5 s more; 60 more challenges in 10 s | The time is the same. The challenges are the usual draws of 3 s that a quicker start adds |
| `TestJoiningAFullSizeNetworkIsQuickAndCheap` | 2,900 packets, for 2,600 | **Looser.** It is what the second keeper of each sector costs, and belongs among the regressions |
| `TestNewcomerReadsEachSectorAboutOnceInEachLane` | Two pulls a sector, for 1.5; in 2 s, for 5 | Stricter in time, and as strict for two lanes |
| `TestNewcomerLearnsAsFastAmongPeersThatKeepNoSector` | A sixteenth more pulls | Slightly looser, for the same reason |
| `TestAfterItsJoinANodeRestsThroughACutAndItsHeal` | A sprint may take short steps | As strict: only after the heal, and the share of short steps keeps its bound |
| `TestOnlyAShortSpellOfServingSlowsTheNextStart` | The next start is 0.5 s slower, for 2 s | **Weaker as a number,** since the same draws now take less time. What it guards is that cuts timed to each start gain nothing, so we tried those in the simulator: 11 rhythms of isolation, open for 1.5 to 16 s. No node that served a fifth of its rounds passed 12.3%, against 12.4% before |

A later change lets `TestJoiningAFullSizeNetworkIsQuickAndCheap` make 208 pulls, for 200. That is looser by just the second list that each of 8 seeds is asked for, and is a small regression too.
