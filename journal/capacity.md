# What 32 cores carry

## Problem

[The first runs](bursts.md#thousands-on-one-machine) found few limits, came from different machines, and showed no gain for voters at four polls a second, though a vote costs a third less. We did not know whether the lab or the product stopped them.

Here dc743fb (0.6.0) and 0.7 took turns on one idle virtual machine for each load (32 cores, AMD EPYC family 25). Each run of `bench/capacity` chose the next one's size: a step up until one broke, and then halfway. "Busy" is the cores' load between the faults, and over 5 s at the peak of the cold start and after the heal. The lab's histogram has steps of about 9%, so equal times are only close. Among voters only Steady broke. Three minutes judge neither Fair nor Recovers in full, and we did not run the whole `tessellate` at these sizes.

## Voters at four polls a second

| Code | Daemons | Slow nodes | Busy: steady; start; heal | Gaps in schedules | Slowest 1%; 0.1%, ms | While a tenth are dead |
|---|---|---|---|---|---|---|
| dc743fb | 1,600 | 0 | 86%; 92%; 87% | 3 | 786; 852 | 786; 786 |
| | 1,750 | **63** | 89%; 89%; 95% | 87 | 852; 983 | 786; 786 |
| | 1,900 | **1,595** | 97%; 96%; 99% | 4,056 | 1,311; 1,704 | 786; 983 |
| b8c71f67 | 1,500 | 0 | 60%; 83%; 76% | 0 | 721; 786 | 721; 786 |
| | 1,650 | **55** | 74%; 95%; 88% | 243 | 786; 1,180 | 786; 918 |
| | 1,800 | **1,814** | 82%; 96%; 99% | 33,793 | 1,180; 1,573 | 918; 1,311 |

Churn brings new nodes, so more can be slow than run at once. We did not record these six seeds.

### The trace

On a second machine we also read the lab's own CPU time and some 45 daemons' counters. These runs end at 150 s, 32 s after the heal, and the seed is 70,000 plus the size. Each has a twin in which the [ration](full-core.md) never takes a node under four polls a second (778b4ee1, reverted).

| Daemons | Code | Slow nodes | Busy: steady; start; heal | Gaps in schedules | Slowest 1%; 0.1%, ms | While a tenth are dead | Votes in the split and heal; hostile of those |
|---|---|---|---|---|---|---|---|
| 1,575 | ad04364c | 0 | 60%; 84%; 76% | 0 | 721; 786 | 721; 786 | 88%; 11.8% |
| | The twin | 0 | 61%; 85%; 77% | 0 | 721; 786 | 721; 786 | 88%; 11.8% |
| 1,650 | ad04364c | 0 | 68%; 94%; 89% | 0 | 786; 786 | 721; 786 | 88%; 11.8% |
| | The twin | 0 | 64%; 87%; 89% | 0 | 721; 786 | 721; 786 | 88%; 11.8% |
| 1,800 | ad04364c | **1,761** | 83%; 99%; 99% | 28,496 | 786; 1,049 | 721; 786 | 75%; 13.5% |
| | The twin | **241** | 83%; 99%; 99% | 530 | 786; 1,180 | 786; 918 | 83%; 12.4% |

| A daemon's counts a second, 16 to 26 s after the heal | Seats drawn | Challenges | Pings answered | Queries repeated | Votes got |
|---|---|---|---|---|---|
| 1,650 | 20 | 29 | 8 | 6 | 79 |
| 1,800 | 44 | 64 | 28 | 17 | 48 |
| 1,800, the twin | 35 | 54 | 22 | 18 | 76 |

- **The lab is not the limit.** Its own process takes at most 5% of the cores.
- **The bursts set the limit, and not the steady load.** dc743fb's cores are hardly fuller in a start than afterwards, so it holds until its steady load fills them. Ours have room when steady, but are as full in a start or a heal, when a daemon draws and checks twice as many seats.
- **Past the limit we fall harder.** Once the cores are full, nodes go on drawing at twice the pace, and ping and repeat three times as often. At 1,800 the cores stayed over 90% busy for 45 s after the heal. The rule that raises the draws [was found later](bugs/open/k60-misses-double-draws.md).
- **The ration deepens the break, but does not cause it.** We had guessed that it did, since it skips the polls that dc743fb makes late. Without it a seventh as many nodes were slow, but Steady broke at the same size. That is one pair of runs. We kept the ration, since without it a host that can't carry four polls a second has no way to shed load.
- **The cost of a daemon rises with their number,** from 12 to 15 ms a second. Virtual cores that share physical ones would explain that, but the machine does not say whether they do.

## Voters at 20 polls a second

| Code | Daemons; seed | Slow nodes | Busy: steady; start; heal | Slowest 1%; 0.1%, ms | While a tenth are dead |
|---|---|---|---|---|---|
| dc743fb | 420; 15298 | 0 | 74%; 73%; 81% | 721; 721 | 721; 721 |
| | 470; 13753 | 0 | 83%; 84%; 96% | 786; 786 | 721; 721 |
| | 520; 23642 | **337** | 94%; 99%; 98% | 983; 1,573 | 852; 852 |
| ad04364c | 800; 31745 | 0 | 80%; 89%; 88% | 721; 786 | 721; 786 |
| | 850; 25112 | 0 | 85%; 89%; 88% | 786; 852 | 786; 852 |
| | 900; 1815 | **2**, in the cold start | 90%; 96%; 93% | 786; 852 | 786; 786 |

Here the votes outweigh the bursts, and the machine carries 1.8 times as many. dc743fb had held 500 on an earlier machine, which would make it 1.7. At 850 the kernel dropped 1.9 million packets, and none at 800 or 900. We did not trace that, and as many votes came as at 800.

## Samplers

**No size of this code held,** since we began too high: 4,720 of 0.7.0 had held once, and 3,000 of dc743fb. The first machine's host was overcommitted, and every run broke.

| Code | Daemons; seed | The host stole | Broke | Slowest 1%; 0.1% of rounds, s | Oldest sample, s |
|---|---|---|---|---|---|
| dc743fb | 3,800; 16960 | 40% | Steady, Recovers, Verified | 3.7; 13.6 | 30.5 |
| | 3,200; 17834 | 37% | Those, and independence | 1.0; 5.8 | 34.0 |
| | 2,600; 5949 | 7% | Steady, at 209 nodes | 0.02; 0.15 | Under 30 |
| 09b5497c | 5,100; 27964 | 31% | Steady, Recovers, Verified | 0.8; 9.4 | 31.8 |
| | 4,500; 8904 | 28% | The same | 1.6; 5.8 | 32.6 |
| | 3,900; 30517 | 13% | The same | 1.3; 7.3 | 34.9 |

**The judge found stale samples in the five runs that collapsed:** at up to 7 nodes in four of them, and at 131 in the last, which also had 121 samples without a handshake in the last 30 s. The lab's one process was starved too, and it read a round's time after the client had checked its expiry. That gap was then [reproduced and narrowed](late-rounds.md); these runs were not judged again.

A second machine was quiet after its first run. These runs end at 150 s, and their lab still has that gap.

| Code | Daemons; seed | Verdict | Busy: steady; start; heal | Slowest 1%; 0.1% of rounds, ms | In faults |
|---|---|---|---|---|---|
| dc743fb | 3,600; 1754 | The host stole 10%. **Steady, Recovers and Verified broke** (30.7 s) | 97%; 99%; 98% | 229; 1,704 | 131; 1,180 |
| | 3,000; 32488 | **3 slow nodes,** in the heal | 49%; 85%; 87% | 14; 106 | 12; 37 |
| | 2,400; 5525 | None broke | 37%; 64%; 69% | 10; 33 | 8; 14 |
| e3ccdf3e | 5,100; 21650 | None: the lab could start no more processes, probably for the 32,768 process numbers | | | |
| | 4,500; 16206 | **Nearly all slow,** and **stale samples** at 7 nodes (32.2 s), after the heal | 63%; 95%; 99% | 262; 1,835 | 147; 524 |
| | 3,900; 8934 | **133 slow nodes,** down to 70 samples a second, from the split's start to the heal | 56%; 93%; 91% | 66; 295 | 74; 360 |

Both releases did worse here than on the earlier machines, at about the same steady load. We did not run 0.7.0 beside this code, so we can't rule out that a change since then has a part in it. At 3,900 the lab's clients missed 1,064 rounds that had come in time, so the lab may be what stops the samplers first. That was not traced.

One more run of 3,900, at cf4fef97, had the mended lab, the full 3 minutes and a third machine, with 1% stolen. **No promise broke.** The oldest sample was 28.7 s old, and the slowest start took 58.8 s. The cores were 52% busy, and 94% at the peak. The slowest 1% and 0.1% of rounds took 20 and 180 ms, and in faults 18 and 37. The clients still missed 1,355 rounds. So 3,900 is about the limit.
