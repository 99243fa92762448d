# The independent fault check

The lab's judge and the product were written together, and could share a blind spot. So [audit/](../audit/README.md) lists the promises afresh, and
judges records of real processes with a checker that shares no code with them. Its rules were fixed before `lab/check` or its rules were read, and no
limit, timing, workload or seed changed between the runs below. 38 tests each spoil a faultless record in one way, and require the right check to fail.

## Results

`audit/run COMMIT`, about 10 minutes on a shared machine of 32 cores. The load averaged 26 to 47, and the longest stall in a full run was 135 ms, so the
machine explains no failure. The first column is a trial of the lab half alone, with no record of stalls.

| Lab: 200 nodes under attack, about 8.7 million samples | be82922 | 62b6b80 | 04c3209 | eeaafde | 737f05e | 6bb810c |
|---|---|---|---|---|---|---|
| Checks that held, of 11 | **6** | **7** | 11 | 11 | 11 | 11 |
| The lab's own verdict | held | held | held | held | held | held |
| Worst window with no allowance (limit 15%) | **28.7%** | **33.6%** | 12.1% | 11.9% | 11.9% | 11.8% |
| Nodes that served before they were fair | **2** | **3** | 0 | 0 | 0 | 0 |
| Oldest challenge (30 s) | 24.5 s | 24.5 s | 24.6 s | 24.0 s | 24.5 s | 24.7 s |
| Last sample of a departed peer (30 s) | 15.3 s | 18.7 s | 19.5 s | 15.1 s | 14.2 s | 14.2 s |
| Last round in a deep split (20 s) | **20.3 s** | 18.9 s | 15.7 s | 15.2 s | 11.0 s | 10.6 s |
| Slowest newcomer (60 s) | **73.4 s** | **65.1 s** | 43.9 s | 44.1 s | 45.6 s | 49.6 s |
| Slowest after a heal (60 s) | 15.4 s | 21.4 s | 14.3 s | 14.1 s | 14.1 s | 13.2 s |
| Restart with a good disk, median and worst of 8 | | 18 s, 22.9 s | 3.9 s, 23.0 s | 3.7 s, 14.5 s | 3.7 s, 23.0 s | 4.0 s, 23.0 s |
| Longest unsampled (120 s) | 50 s | 62 s | 38 s | 38 s | 55 s | 46 s |

| Black box: 50 daemons, 3.4 million samples | 62b6b80 | 04c3209 | eeaafde | 737f05e | 6bb810c |
|---|---|---|---|---|---|
| Checks that held, of 14 | 14 | 14 | 14 | 14 | 14 |
| Worst window (15%) | 11.9% | 11.9% | 12.1% | 11.9% | 11.6% |
| Last sample of a departed peer (30 s) | 17.1 s | 14.3 s | 12.1 s | 15.0 s | 13.6 s |
| Last round with half the prefixes frozen (20 s) | 11.1 s | 9.8 s | 10.1 s | 10.6 s | 9.8 s |
| Slowest restart: good disk, any disk | 7.6 s, 11.3 s | 7.6 s, 8.8 s | 7.6 s, 8.8 s | 7.6 s, 9.1 s | 8.6 s, 9.8 s |

## What it found

1. **A newcomer served only attackers, with no split.** Seven of its seeds were hostile, and the eighth was paused for 45 s. It gave up on that seed after
   12 s, and served 100% hostile samples for up to 35 s. Nodes born in a split did the same for 7 s after the heal. Since ba376ea a node without
   `min-prefixes` waits 50 s.
2. **The lab's judge called those runs "held".** It excused the samples of a node with no honest seed in reach. It also excused 60 s after a heal, and the
   large side of a small split; it never required a cut-off node to refuse; and a lasting loss of nodes excused the rest of a run. 464bc09 closed all five.
3. **Refusing in a split took up to 20.3 s,** against a design of about 15 s. ba376ea brought it under 16 s.
4. **Hostile seeds held up restarts with a good disk** for 14 to 23 s. Seven of eight now take under 7 s. The slow one in 04c3209 had been killed 0.2 s
   after its first start, so its disk held no memory.
5. **A regression that `audit/run` cannot see.** In `silent-seed.toml` at eeaafde, an eclipsed node went on serving mostly hostile rounds for 55 s after
   it reached an honest peer. It took 1.3 s at 04c3209, and takes 1.2 s at 038ff74.
6. **Another, found by reading.** From ee04669 to 737f05e, a node with an old disk, dead seeds and no `min-prefixes` never became ready. Among 100 cores
   in memory, after 3 h down, it still refused at 10 minutes. With the change in 6bb810c it serves in 7 s. So it does after 24 h down.

## What is still open

**The first fault is postponed, not gone.** The 50 s only just outlast the audit's pause of 45 s and split of 50 s, so the passes above do not show otherwise.
`peersample-lab sim audit/silent-seed.toml` freezes two seeds for 100 s. At 737f05e, as at 038ff74, three newcomers without `min-prefixes` then serve 100% hostile
samples for 23 to 49 s, and both judges fail the run. Waiting for ever would let one dead or hostile seed keep such nodes out. The threat model states the limit.

**One reply from the honest seed ends that wait,** and a hostile seed's crawl counts as confirmation. Among 180 cores in memory at 737f05e, a newcomer with
seven hostile seeds and no `min-prefixes` lost every honest packet after that reply. It served 100% hostile samples from 13 s. When it lost 85% of honest
packets throughout, it served 84% hostile from 17 s; at 70% it drew 12%. One run each; 00d7f2b does much the same, and 6bb810c the same.

The lab's judge is still more lenient than a strict reading in these ways:

- It allows refusals from a loss of 27% of the prefixes, where the design says a third.
- It leaves out up to 11 s of samples after a deep split that was too short to notice.
- It reports failed and slow calls, but judges them only through the rate, and its client makes up 2 s of backlog.
- It cannot see a needless repeat in a network of under about 40 prefixes.
- It exits with 0 when a promise is "not judged".

The audit has limits of its own. The lab half trusts the lab's record of handshakes, and the black box has no attackers. Both halves are small, and neither
tests NAT, clock steps, power loss or a disk that is hours old.
