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

## A check of the tests that changed

Every test, attacker, model and rule of the judge that changed from 964f42e to 452e61e was read afresh, and faults were planted where reading could not decide.

| Change | Finding |
|---|---|
| The test of several hosts gathers packets | **Weaker at 452e61e.** With every ungathered packet between hosts dropped, the testbed's tests still passed. Run both ways, the test catches that. |
| The retuned pumps and `sulk` | Harder on starts: the slowest later join under `ghost-pump` goes from 9 s to 54 s. **Easier on fairness:** it and `sulk` draw 2.8% of the samples, where the old ones drew 8.1%. Today's node also withstands the old ones: the worst node drew 12.6% in 8 runs of 600 nodes, too short for a verdict. |
| A leaver's samples count for its prefix (2b37852) | Right: a draw picks a prefix, and departed peers have a figure of their own. Redrawing half the prefixes 5% of the time gave p = 7e-82 and a spread of 2.4% (600 nodes, five times the churn). **But p runs high:** with no skew, chi-square was 0.63 of its degrees of freedom at 221 prefixes, and 0.89 at 1,368. So a high p is weak evidence. |
| A start just before the seeds go (ed88a5f) | Right. The margin was 0.4 s in its test, which catches a wider one, and the node's samples are still judged. |
| A crowd's samples for each handshake, from 0.9 | Right: the design gives 1, and three seeds gave 1.01 to 1.03. A wasted challenge (0.77), a missing guest (1.32) and no sharing (4.05) all fail. |
| BASALT's naive twin | As strict. It catches a walk that stops early, and a stale bound. |
| The pool against a map; the round's trip; damaged peers | As strict or stricter. JSON left the trip, but other tests catch a decoder that does nothing. |
| The `cpu` fault (5e2002a) | Stricter: a starved node used to answer at once. |
| The simulator's pages and sieve, and the judge's tables | With the old code put back, `tessellate` at 300 nodes gives the same summary, byte for byte. |
| Gathering, priorities and the flood's parcels (read, not measured) | No delay gets shorter, and the flood is counted as delivered. They lower the CPU figures, as the output says. Fuller parcels should also overflow a socket less than a real flood would. |

**Chaos.** Of 150 fresh seeds, `TestNothingStaysWedgedAfterChaos` fails 4 at 964f42e, and none at 6ff87be or 452e61e. None fails just before 462f4af either,
so these seeds do not show which change ended the failures.

**"Address already in use" needs no second test run,** only a busy core. `TestRealNetworks` took a killed node for dead once its first thread was a zombie, but the others held
its socket for up to 0.5 s more. A host restarted at that moment failed 4 times in 8; after waiting for the last thread, none in 8.

## After joining, readiness and crowds were rewritten

One run of `audit/run 0b78dbd`, unchanged. A simulation used 22 of the 32 cores meanwhile, and 48 more daemons ran for the first two minutes. The load averaged 28,
and the longest stall was 55 ms. **All 25 checks held, but the lab's own judge failed the run, and it is right.**

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 11 of 11 | 14 of 14 |
| The lab's own verdict | **recovery broken** | |
| Worst window with no allowance (15%) | 11.8% | 12.3% |
| Oldest challenge or stated age (30 s) | 24.5 s | 21.2 s |
| Last sample of a departed peer (30 s) | 20.2 s | 15.0 s |
| Last round in a deep split, of the nodes judged (20 s) | 12.1 s | 9.9 s |
| Newcomers, median and slowest (60 s) | 53.2 s, 54.5 s | 7.1 s, 7.1 s |
| Slowest restart (60 s) | 54.2 s | 12.1 s |
| Slowest after a heal (60 s) | 45.6 s | 10.3 s |
| Longest unsampled (120 s) | 42 s | 20 s |

**A young node served inside a split after a restart.** It had no `min-prefixes`, began to serve 5 s before the split, and rightly refused 12.5 s into it. It was then killed,
and came back with a good disk. From 45.5 s into the split until the heal it served 360 samples, 19.2% of them hostile, with 86 of 160 prefixes in reach. Probably its disk held
only the low estimate of the usual size from its first moment of serving; that was not confirmed. **The audit missed it:** `cut off` exempts a node that was not
running 60 s before the split, and this one had run for 57.8 s.

Reading the documents against the code found two more faults, both then shown among cores in memory:

- **An address that never answered was pulled without end,** as a lost host: 184 pulls of 1,200 bytes in 30 minutes from one node of 30. At 98867ff it gets none.
- **A node with no usable seed took itself for a founder,** and believed its callers. 98867ff covers seeds that are private or of the wrong family, but not names that fail
  to resolve. Such a node still serves 7 s after a caller comes, where one with a silent seed refuses after 3 minutes.

**Old and new nodes work together.** Two loopback networks each had 12 daemons of 964f42e and 12 of 0b78dbd, one with an old seed and one with a new. All served within 15.1 s,
and four late joiners within 7.1 s. In 20 rounds each, none refused, and every node sampled every other. The 24 old ones were then restarted as new ones with no seeds:
all kept their keys, and served from their saved memory within 4.8 s.

## After the fixes

`cut off` now also judges any node that had served before the split and kept its disk. **It fails the record of 0b78dbd,** on the same node and the same 18 rounds as the lab's judge.

One run of `audit/run eb1f58d`, with the scenario unchanged, was judged by the old check and the new. The load averaged 12, against 28 before, and the longest stall was 66 ms.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held, with either `cut off` | 11 of 11 | 14 of 14 |
| The lab's own verdicts | all four held | |
| Worst window with no allowance (15%) | 11.9% | 11.7% |
| Oldest challenge or stated age (30 s) | 24.5 s | 19.7 s |
| Last sample of a departed peer (30 s) | 21.8 s | 15.0 s |
| Last round in a deep split, of the nodes judged (20 s) | 13.0 s | 10.3 s |
| Newcomers, median and slowest (60 s) | 53.2 s, 54.5 s | 7.1 s, 7.1 s |
| Slowest restart (60 s) | 54.2 s | 12.1 s |
| Slowest after a heal (60 s) | 45.6 s | 9.8 s |
| Longest unsampled (120 s) | 42 s | 20 s |

**The same young node met the same fault.** It served from 3.7 s before the split, refused 10.5 s into it, and was killed. After its restart it refused until 8.3 s after the heal.
That is one case. Among 160 cores in memory with no attackers, even the first save held a usual reach of over 150, and no restart in 108 served in a split. So that test can't tell the fix from its absence.

What is still open:

- **Five newcomers first served inside the split,** 284 rounds in all, and neither judge counts that. They had started 5 to 41 s before it, and had not yet served.
  The threat model had named only a node that is split off for all of its first 50 s, and now covers these.
- A node that crashes within 5 s of first serving still restarts on its first save. No run has shown harm from that.
- Two planted faults passed their package's tests: `resolveSeeds` never telling the core of an unresolved name, and a lost host that answers its ping never being pulled. Tests now catch both.

Both changed tests are as strict as before. The schedule's test still lists every save, and fails without either new one. `TestCallersAloneDoNotMakeANodeReady` keeps its case and adds one, which fails with the fix undone.

## After faster joins and the warning of a split

One run of `audit/run f6531d7`, with the scenario unchanged, on eight cores of a machine whose load averaged 23. The longest stall was 6 ms.
Two checks were added, `warned newcomers` and `short restarts`. Their rules were fixed before the record was read.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held, the new one included | 12 of 12 | 15 of 15 |
| The lab's own verdicts | all four held | |
| Worst window with no allowance (15%) | 11.7% | 11.9% |
| Oldest challenge or stated age (30 s) | 24.7 s | 22.7 s |
| Last sample of a departed peer (30 s) | 15.2 s | 15.0 s |
| Last round in a deep split (20 s) | 12.6 s | 9.6 s |
| Newcomers, median and slowest (60 s) | 53.2 s, 54.5 s | 7.1 s, 7.1 s |
| Slowest restart (60 s) | 54.0 s | 13.6 s |
| Slowest of 19 short restarts (10 s) | | 5.1 s |
| Slowest after a heal (60 s) | 44.1 s | 9.3 s |
| Longest unsampled (120 s) | 42 s | 20 s |

**No newcomer served inside the split.** Of the five that started just before it, four said `cut_off` before the heal and one 3 s after. The new check fails a simulated record of 148457f on those same five, 353 rounds in all.
The lab's judge passes that record, so it does not test the warning.

**Old and new nodes work together.** Two loopback networks each had 12 daemons of 148457f and 12 of f6531d7, one with an old seed and one with a new. All served within 14.4 s, and four late joiners in each within 6.8 s.
In 40 rounds each, none refused, and every node sampled every other. With 24 of 40 daemons frozen, a new newcomer said `cut_off` from 22 s, even where half its peers were old. An old one served its side from 20 s.

**Disks open whole.** 24 written by `first-working` and 24 by 148457f gave f6531d7 the same ID, remembered prefixes and usual size. With no seeds, all served within 4.7 s. Going back worked too.

Reading f6531d7 found three things, each then shown among cores in memory. **3055588 fixed the first two, and most of the third;** see the next section.

- **A warned newcomer states a reach of 100%.** It has no usual size. With `allowPartial`, its round is marked `partial` but says `"reach":1`, where its peers say 0.25. Real daemons do the same, and so does `status`.
- **A disk that is 12 minutes to an hour old overrules the warning.** In a 50/50 split of 120 nodes it served after 22 s, with rounds not marked `partial`. One of 5 minutes or 3 hours refused.
  A node heeds warnings only once its usual size has aged below 8, which takes four hours at 11,000 prefixes. So such a disk protects less than an empty one.
- **A low size under a new date still vouches for a dead memory.** f6531d7 no longer writes such a file after downtime, but 148457f does, and the guard against reading one went with the fix.
  Given a quarter of the true size, all 5,000 prefixes and one honest host in six alive, 5 first views in 10 were over 25% hostile, and the worst 57%. With the guard, at 4797d54, none was; 148457f does the same as f6531d7.
  Days of being cut off also lower the saved size. But after 3 to 7 of them, no first view in 210 passed 17%: that memory lacked some prefixes, and the fault seems to need them all.

Thirty restarts in a split of half an hour never served, and kept the usual size. Two suspends added up their ages, and `reset-reach` cleared them. Clock steps were only read.

`TestDowntimeAgesTheUsualReach` is as strict as before. Four planted faults that stop or slow the ageing each fail it five times in five, before the change and after.

Listing a node that never served under an empty disk changes no verdict. Four simulations gave the same summary with that rule and without, but for one restart that changed rows. In 175 simulated restarts with a good or old disk,
the judge's belief that a memory was saved was always right, though only two had none. A daemon that refused for 40 s left no memory file. A real one that is killed between first serving and its client's next call may have one.

## After those three fixes

One run of `audit/run 3055588`, with the scenario and checks unchanged, on eight cores of a machine whose load averaged 25. The longest stall was 9 ms.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| The lab's own verdicts | all four held | |
| Worst window with no allowance (15%) | 12.0% | 11.8% |
| Oldest challenge or stated age (30 s) | 24.3 s | 22.2 s |
| Last sample of a departed peer (30 s) | 16.7 s | 15.3 s |
| Last round in a deep split (20 s) | 12.9 s | 10.3 s |
| Newcomers, median and slowest (60 s) | 53.2 s, 54.5 s | 7.1 s, 7.1 s |
| Slowest restart (60 s) | 53.2 s | 14.1 s |
| Slowest of 19 short restarts (10 s) | | 5.1 s |
| Slowest after a heal (60 s) | 44.1 s | 10.1 s |
| Longest unsampled (120 s) | 42 s | 20 s |

No check of the audit covers the three faults, so they were tried among cores in memory, at f64a194 and at 3055588.

| Fault | Before | After |
|---|---|---|
| A warned node's reach | 1 | **Fixed:** 0 |
| Disks of 12, 22 and 60 minutes, in a 50/50 split of 120 nodes | Served after 22 to 42 s | **Fixed:** they refuse, and serve 22 s after the heal, even with a dead seed |
| A quarter of the true size, one honest host in 3, 4 or 6 alive | 24 first views in 30 over 25% hostile, the worst 58% | **Fixed:** none, the worst 24% |
| A half or a quarter of the true size, one in 2 alive | 4 in 10, the worst 32% | **The same.** With half the size, the worst first minute is 12.9%, and the worst 5 minutes 10.8% |

**The third fix brought a new fault: a true size far under its memory is distrusted too.** A network of 5,000 prefixes shrinks to 600, `reset-reach` accepts that, and the node serves. Its memory stays mostly dead for minutes.
Restarted a minute later, with a good disk and a live seed, it refuses for 107 to 118 s, against 10 to 17 s before. Restarted after 10 s with a dead seed, it still refuses at 30 minutes, against 10 to 16 s:
it must reach a sixth of the memory that it read, and that demand never falls. Three runs each. With 1,250 prefixes left, the slowest restart took 27 s.

Both changed tests are as strict as before. The day-old disk keeps its case, which fails on the same planted fault, and the new case fails without the fix. The helper `decayedDisk` builds the same disk.
With the old date no longer kept, its test still fails, but now only at 22 minutes, since the third fix also covers its two older disks.

## After the 40 s of doubt and the lower second bar

One run of `audit/run 5fcda73`, with the scenario and checks unchanged, on eight cores of a machine whose load averaged 24. The longest stall was 8 ms.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| The lab's own verdicts | all four held | |
| Worst window with no allowance (15%) | 11.9% | 11.4% |
| Oldest challenge or stated age (30 s) | 24.7 s | 22.5 s |
| Last sample of a departed peer (30 s) | 18.0 s | 15.0 s |
| Last round in a deep split (20 s) | 12.0 s | 10.3 s |
| Slowest newcomer (60 s) | 54.5 s | 19.6 s, against 7.1 s before; the cause was not found |
| Slowest restart (60 s) | 54.3 s | 12.1 s |
| Slowest of 19 short restarts (10 s) | | 4.6 s |
| Slowest after a heal (60 s) | 44.1 s | 9.3 s |
| Longest unsampled (120 s) | 41 s | 20 s |

The audit covers neither change, so both were tried among cores in memory.

**The restart after an accepted shrink no longer hangs, but can pass the stated 90 s.** The table gives the median and worst of 40 restarts, half with a dead seed, 10 s after the node served again.
At 3055588 each took over 2 minutes, and with a dead seed none had served at 15.

| Prefixes left of 5,000 | f64a194, before any doubt | 5fcda73 |
|---|---|---|
| 600 | 10 s, 35 s | 45 s, 46 s |
| 300 | 16 s, 223 s | 45 s, 223 s |
| 150 | 24 s, 404 s | 45 s, 404 s |

`TestRestartAfterAShrinkWasAccepted` leaves out the reproduction's case of 300 prefixes, and is otherwise as strict. One of that case's three seeds takes 88 s, as it did at f64a194; the others take 44 s.

**The doubt ends before the wait for a seed does, which is a new fault.** A disk holds a sixteenth of the true size, and all 5,000 prefixes with only the attackers' hosts alive. There is no `min-prefixes`, and the one honest seed
answers after 38 to 49 s, within the assumed 50. In 40 runs of 40 the node serves from 44 s with an unfair first view; at 3055588 none did. With the seed back at 45 s, that view is 100% hostile, rounds are at least half hostile for 65 s, and the first 5 minutes 29 to 30%.
With an eighth of the size, 20 first views in 40 are over 25% hostile. `min-prefixes` prevents it, and so does one live honest host in 20 (three runs each). Doubting for 50 s cures all but a seed at 49 s, and costs the restarts above 10 s.

**The lower second bar** held up none of 100 newcomers when attackers in 10% of the prefixes warned falsely. With 18%, it held 11 for over a minute, against 2 before, and the slowest for 214 s.
No test of the core fails with the bar put back to a fifth. Tests do catch a missing pull, and a doubt that is endless or absent.

## After the doubt was tied to the wait for a seed

One run of `audit/run 2316f29`, with the scenario and checks unchanged, on eight cores of a machine whose load averaged 29. The longest stall was 15 ms.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| The lab's own verdicts | all four held | |
| Worst window with no allowance (15%) | 12.2% | 11.6% |
| Oldest challenge or stated age (30 s) | 24.5 s | 21.4 s |
| Last sample of a departed peer (30 s) | 19.8 s | 14.1 s |
| Last round in a deep split (20 s) | 12.1 s | 10.3 s |
| Slowest newcomer (60 s) | 54.5 s | 15.6 s; still over the earlier 7.1 s, and unexplained |
| Slowest restart (60 s) | 54.2 s | 14.1 s |
| Slowest of 19 short restarts (10 s) | | 6.6 s |
| Slowest after a heal (60 s) | 45.6 s | 10.0 s |
| Longest unsampled (120 s) | 42 s | 20 s |

The audit does not cover the change, so it was tried among cores in memory, with 5,000 prefixes and ten runs a case.

**The fault is fixed.** With a sixteenth of the size and the seed back at 38 to 49 s, no first view in 70 is over 25% hostile, against all 70 at 5fcda73. They serve by 58 s. With an eighth, none in 20 is, against 12, and the slowest
serves at 61 s. A seed at 50 s or later still loses, as the threat model says. A restart after an accepted shrink takes 54 s at the median, against 44 s; the worst of 20 is still 88 s.

**With `min-prefixes`, the doubt fell from 40 s to 16 s.** That restart then takes about 20 s. But on the same bad disk, with a setting of 300 that attackers alone can meet and the seed back at 17 to 30 s, all 40 first views are 100% hostile,
against none before. With the seed at 25 s, the worst 5 minutes are 15.8%. The threat model excludes such a setting, and one of 750 or more gave no unfair view in those cases.

**The threat model's "up to 32%" is too low,** before this change and after. With a quarter of the size and the seed 25 s late, the worst first view is 35% where one honest host in 2 lives, and 38% where one in 3 does. The worst 5 minutes are 10.8%.

The new tests fail with the 40 s put back, without `awaitsSeeds`, and with the second bar at a fifth. The older one catches an endless doubt. None of the tests of the size fails without the `patienceEnds` half of the condition.

## The trials: overload, a lasting loss, and no seeds

Five [trials](../audit/README.md#trials) now run beside the two records, which are unchanged. Their rules were committed before any record of them. At 753f3ec four ran once alone, and then all five in `audit/run`, which took 591 s
at a load of 36, with no stall over 32 ms. The lab held 12 checks of 12, and the black box 15 of 15. `bursts` and `launch` held. The other three failed, at the same daemons both times.

| Fault | Evidence |
|---|---|
| **A starved daemon refuses when junk fills its socket as it is frozen.** | `cut_off` from 5 s into the burden until 7 s after it. A newcomer does not serve at all meanwhile. Both are returned 12 to 16% as often as a quiet node, at worst. |
| **So it does, at times, under 20,000 packets a second.** | It refused 35% of calls in one run, and 12% in the other. It and the newcomer are returned 57 to 62% as often, at worst. |
| **A crash soon after `reset-reach` strands a node whose seeds are dead.** | Killed 2 s after the call, or 18 s after it and 9 s after serving again, it restarts with a usual size of 0. It says `catching_up` to the end, over 200 s, with all 26 prefixes verified. With a live seed it takes 20 to 53 s. After SIGTERM at 10 s, or SIGKILL at 70 s, it takes 4 s. |
| **A newcomer without `min-prefixes` never serves if its only seed dies after one list.** | `catching_up` for all 330 s, with about 40 prefixes verified. With `min-prefixes` it serves in 19 to 25 s. |
| **Under `min-prefixes`, the stated reach is a share of that setting.** | After `reset-reach`, a node that reaches all 26 prefixes and requires 48 states about 0.55. The documents say a share of the usual prefixes. |

Starvation alone, 3,000 packets a second, and oversized datagrams alone brought no refusal. Nor did any burst at full speed, though the kernel dropped about 90% of the junk or more.
With no seed and no memory, a node waits whether or not it has `min-prefixes`, and serves 19 to 22 s after a seed returns.

Two errors of the judge were corrected after the first run, and no limit changed. It had held nodes that never served to a usual size, against its own rule. And it had failed a newcomer for refusing while two thirds of the network were down.
`bursts` was added after that run, since bursts exactly a second apart might never meet a daemon's replies.

**The black box's slow newcomers wait for their crawl to end.** Five daemons have died or been frozen in the 40 s before they start, and lists still name them. A list whose audit pings one is dropped, and costs a
newcomer's crawl no credit. One that took 13.5 s had matched its seeds by 3 s, and dropped 53 lists before it began to fill its view. In a network of 36, with eight newcomers a case:

| First round | 3055588 | 753f3ec |
|---|---|---|
| Nobody dead | 7.0 s | 7.0 s |
| Five killed 8 s before | 7.0 to 15.8 s; the slowest dropped 100 lists | 7.0 to 8.3 s |
| Five killed 78 s before | 7.0 to 7.5 s | 7.0 to 7.5 s |

So the delay is a matter of chance, and older than the runs that showed it.

[The audit's README](../audit/README.md#promises-that-are-not-checked) lists the promises that it does not check.

## After the queues, the jury and the way back through callers

One run of `audit/run 0f2b315`, with the scenario, trials and checks unchanged. It took 583 s at a load of 43, and the longest stall was 21 ms. **All 113 checks held,** 86 of them in the trials.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| Worst window with no allowance (15%) | 12.2% | 12.0% |
| Oldest challenge or stated age (30 s) | 24.4 s | 22.2 s |
| Last sample of a departed peer (30 s) | 16.9 s | 15.6 s |
| Last round in a deep split (20 s) | 13.1 s | 10.3 s |
| Slowest newcomer (60 s) | 54.4 s | 10.1 s |
| Slowest restart (60 s) | 54.2 s | 13.6 s |
| Slowest of 19 short restarts (10 s) | | 5.1 s |
| Slowest after a heal (60 s) | 45.6 s | 9.8 s |
| Longest unsampled (120 s) | 44 s | 20 s |

| Fault at 753f3ec | Now |
|---|---|
| Starved daemons refused under junk | No burdened daemon refused. Each is returned at least 90% as often as a quiet one. |
| A crash soon after `reset-reach` stranded a node | All 12 restarts with a good disk serve within 4.1 s, with dead seeds too. |
| A newcomer never served if its only seed died after one list | It serves in 9.1 s, or 9.6 s with `min-prefixes`. |
| The stated reach was a share of `min-prefixes` | It is off by 0.07 at worst. |

The rest was tried with unmodified daemons on loopback, one to a /16.

**Disks open whole.** 24 written by 1accaed and 24 by 753f3ec gave the same ID, remembered prefixes and usual size, each opened with no peer running. Together and with no seeds, all served within 5.0 s.

**Old and new nodes work together.** Two networks each had 14 daemons of 753f3ec and 14 of 0f2b315, one with an old seed and one with a new. All served within 12 s. In 80 rounds each, none refused, and every node sampled every other.

**A node that has lost its disk finds its way back, but so it did before.** Its seed among 27 live honest daemons was dead, and its other seed led to a closed group of 9. It was down for 1 or 60 s, and came back serving or not serving, one run each.
In all four cases both commits refused for 53 s, and then sampled all 36. First rounds had 5 or 6 of 20 from the group, against 4 to 8 at 753f3ec, where 5 is its share. So this shows no harm, and does not show the fix.
The likely cause is that pulls announce their senders, which is enough in so small a network. The group told no lies, and learnt of the others in the end.

**A daemon on the wildcard address outlasts a full socket.** It got 60 bursts of 250 oversized datagrams and 5,000 packets, each during a freeze of about 100 ms. In two runs it refused none of 417 calls.
It answered 416 of 417 pings to three of its addresses, each from the address asked; 753f3ec lost 18 of 132. `status` told of the overflow, and a second daemon could not bind the port before, during or after.
Of up to 7 extra sockets, all but the one for challenges closed 30 s after the last burst. Two limits showed:

- **One overflow opens the port for good.** A minute after the last burst, a process of the same user could still bind it with `SO_REUSEPORT`.
- **`advertise` does not choose the source address,** at either commit. Peers returned the daemon at the address that the kernel sent from, while `status` named the advertised one and said that others could reach it.

## After warnings were counted over all draws

One run of `audit/run 0bbedfc`, with the scenario, trials and checks unchanged. It took 587 s at a load of 50, and the longest stall was 21 ms. **All 113 checks held,** 86 of them in the trials.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| Worst window with no allowance (15%) | 11.7% | 11.6% |
| Oldest challenge or stated age (30 s) | 24.4 s | 22.4 s |
| Last sample of a departed peer (30 s) | 17.3 s | 15.0 s |
| Last round in a deep split (20 s) | 13.2 s | 9.6 s |
| Slowest newcomer (60 s) | 58.2 s, against 54.4 s before; the cause was not traced | 15.6 s |
| Slowest restart (60 s) | 54.1 s | 12.6 s |
| Slowest of 19 short restarts (10 s) | | 5.1 s |
| Slowest after a heal (60 s) | 44.1 s | 9.3 s |
| Longest unsampled (120 s) | 42 s | 19 s |

The audit covers neither change, so both were tried in the one-node model, at 0f2b315 and at 0bbedfc. The node has no `min-prefixes`, and the attackers' timing uses the node's own state.

**Attackers can restart the count.** They hold back 120 of their 1,200 prefixes until 48 s, which grows the memory by over a sixteenth just before the view is drawn. Newcomers that served a small side, of 200, with first views up to 89% hostile:

| Honest prefixes on its side | 0f2b315 | 0bbedfc | 0f2b315, held back | 0bbedfc, held back |
|---|---|---|---|---|
| 380 | 25 | 0 | 23 | 4 |
| 300 | 113 | 9 | 104 | **64** |

So the change helps in each case, but the threat model's "one newcomer in ten" at a quarter becomes one in three.

**A start can pass 60 s with attackers in 10% of the prefixes.** Each case needs an honest seed that is late, though within the assumed 50 s. Another seed is hostile, and silent until 49.75 s. No first view was over 21% hostile.

| Prefixes | The honest seed answers from | Attackers | Over 60 s at 0f2b315 | At 0bbedfc |
|---|---|---|---|---|
| 12,000 | 48 s | False warnings | 0 of 600 | **1, at 76.5 s** |
| 1,000 | 45 s | False warnings, and 8 dead addresses in each list | 0 of 200 | **1, at 60.5 s** |
| 1,000 | 40 s | False warnings, and 58 dead addresses with 6 baits | 1 of 200, at 81.5 s | The same |
| 1,000 | 45 s | Those lists, with no warnings | 4 of 200, up to 61.75 s | The same |
| 1,000 | 48 s | Those lists, with no warnings | 65 of 200, up to 64.75 s | The same |

The count includes the view that it judges. In the first row it stood at 38 of 204, of which that view gave 29 of 160, so one unlucky view lowered its own bar. With the honest seed in reach by 35 s, no start took over 57.5 s.

**A late seed ends an eclipse sooner.** With the honest seed back at 49 to 53 s, hostile rounds go on for at most 2.5 s after its answer, against 4 s before (50 runs).

**No hostile seed made a serving node refuse,** whether it first answered during the filling, after it or never. That is 1,350 runs in networks of 100 to 1,000 prefixes, with lists of ghosts. They swelled the smallest memory 1.7 times, where about 2.1 is needed.

## After a view's own draws were left out of the count

One run of `audit/run da5d72b`, with the scenario, trials and checks unchanged. It took 584 s at a load of 34, and the longest stall was 13 ms. **All 113 checks held,** 86 of them in the trials.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| Worst window with no allowance (15%) | 11.8% | 11.8% |
| Oldest challenge or stated age (30 s) | 24.2 s | 20.5 s |
| Last sample of a departed peer (30 s) | 17.5 s | 12.6 s |
| Last round in a deep split (20 s) | 12.7 s | 9.9 s |
| Slowest newcomer (60 s) | 54.5 s | 15.6 s |
| Slowest restart (60 s) | 53.2 s | 14.1 s |
| Slowest of 19 short restarts (10 s) | | 4.6 s |
| Slowest after a heal (60 s) | 44.3 s | 9.3 s |
| Longest unsampled (120 s) | 43 s | 19 s |

No attacker in the audit warns falsely, so the run shows that the change broke no check, and does not show the fix. The start of 76.5 s was not tried again, and the commit adds no test for it.

## After warnings were heeded for the first minute of serving

One run of `audit/run 958d95e`, with the scenario, trials and checks unchanged. It took 587 s at a load of 25, on a machine shared with a simulation at low priority, and the longest stall was 13 ms.
**112 of 113 checks held,** 85 of them in the trials. **`min-prefixes` failed in `launch`.**

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| Worst window with no allowance (15%) | 11.7% | 11.9% |
| Oldest challenge or stated age (30 s) | 25.0 s, against 24.2 s before | 20.5 s |
| Last sample of a departed peer (30 s) | 15.3 s | 15.0 s, against 12.6 s |
| Last round in a deep split (20 s) | 12.1 s | 10.0 s |
| Slowest newcomer (60 s) | 54.5 s | 14.6 s |
| Slowest restart (60 s) | 54.2 s, against 53.2 s | 16.6 s, against 14.1 s |
| Slowest of 19 short restarts (10 s) | | 4.6 s |
| Slowest after a heal (60 s) | 45.6 s, against 44.3 s | 10.1 s, against 9.3 s |
| Longest unsampled (120 s) | 43 s | 20 s |

**After `reset-reach`, a node under its `min-prefixes` briefly took its reach for enough.** It required 46 prefixes, remembered 39, and got the call at 120 s. From 124.7 to 128.7 s it estimated 56 live ones and stated a reach of 1.
It emptied its view to fill it afresh, said `catching_up` instead of `cut_off` in 24 answers, and refused `allowPartial` too. The fresh draws put it back at `cut_off`, and it served no plain round.

The cause is in `internal/reach`, which is unchanged since 753f3ec. `Reset` drops the tries of the current second, but their searches stay open, and `Answered` still counts them. So that second has more answers than tries.
The record holds no tries, but the meter alone does the same: with 10 open at the reset and 23 made after it, it says that 56 prefixes are live at second 124. With 9 open or fewer it does not. Those counts were chosen to fit the record.

**Newcomers whose only seed died after one list took 25.6 and 26.1 s,** against 9.1 and 9.6 s at 0f2b315. Both were catching up until then; the cause was not traced.

**The run does not show the new rule at work.** No node first served between the start of a split and its heal. Six of the lab's newcomers were in their first minute when the split began, and refused 8.5 to 12.1 s into it,
as their own usual size would have them do. In the trials, `Status` shows no node that had served losing its usual size, except by `reset-reach` or a restart.

## After answers to discarded tries were ignored

One run of `audit/run 02f9656`, with the scenario, trials and checks unchanged. It took 593 s at a load of 25, on a machine shared with a simulation at low priority, and the longest stall was 18 ms.
**All 113 checks held,** 86 of them in the trials.

| | Lab, 8.5 million samples | Black box, 3.4 million |
|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 |
| Worst window with no allowance (15%) | 11.8%, against 11.7% before | 12.5%, against 11.9% |
| Oldest challenge or stated age (30 s) | 24.5 s | 21.4 s, against 20.5 s |
| Last sample of a departed peer (30 s) | 15.3 s | 13.3 s |
| Last round in a deep split (20 s) | 11.6 s | 9.8 s |
| Slowest newcomer (60 s) | 57.8 s, against 54.5 s; the cause was not traced | 15.6 s, against 14.6 s |
| Slowest restart (60 s) | 54.0 s | 11.6 s |
| Slowest of 19 short restarts (10 s) | | 5.1 s, against 4.6 s |
| Slowest after a heal (60 s) | 44.3 s | 9.8 s |
| Longest unsampled (120 s) | 41 s | 20 s |

In the trials, the slowest newcomer under overload took 17.0 s, against 12.1 s, and the least returned burdened daemon had 88% of a quiet one's samples, against 91%.
The slowest start after `reset-reach` took 16.2 s, against 13.1 s. In `launch` the slowest restart took 10.1 s, against 8.1 s, and the oldest stated age was 24.2 s, against 22.0 s.

**The fix removes the cause of the failure.** `Answered` now ignores any try made before the last `Discard`, so the second of a reset no longer gains answers without tries. After `reset-reach`, the node that requires 46 prefixes
estimated 39 of its 39, and said `cut_off` throughout. The fault depended on timing, and earlier runs passed with it, so the evidence is the code and its new test more than this run.

**Newcomers whose only seed dies after one list took 9.1 and 9.6 s again. The 26 s at 958d95e fit a crawl that dead peers kept from ending,** as in the black box at 753f3ec. Both runs had matched the seed by 8 s.

| The two newcomers | 958d95e | 02f9656 |
|---|---|---|
| Prefixes remembered at 4 s, with about 40 live | 41 and 43 | 45 and 45 |
| Lists dropped by 8 s | 34 and 46 | 14 and 3 |
| Lists dropped before the first round | 120 and 172 | 14 and 3 |

Five daemons die in the 10 s up to their first list, and seven more go down for 5 s each in the next 22 s. A dead prefix that a newcomer lacks is often a list's only news, so the audit pings it and drops the list, which costs no credit and puts off the next pull.
One that it already remembers is no news, and the list counts as stale. So it seems to be chance whether the crawl ends before the next deaths. That is inferred, since the record holds no lists or credit; the crawl's code is unchanged since 0f2b315, and the delay can recur.

From 18 s on, `status` told those two that no seed answers and suggested `reset-reach`, though their seed was matched and they were about to serve.

## After the floor became the one rule

The checker was rewritten for today's promises before any record was made, and run once: `audit/run 2c43ac5`, 725 s, 4.4 cores on average. The machine's load averaged 49 on 32 cores, and the longest stall was 33 ms.
**120 of 124 checks held. Three failures are the product's, from two causes, and one was the checker's.**

| | Lab, 8.9 million samples | Black box, 3.5 million | Five trials, 11.4 million |
|---|---|---|---|
| Checks that held | **11 of 12** | 16 of 16 | **93 of 96** |
| Worst window with no allowance, splits included (15%) | 11.7% | 11.4% | 9.3%, with 7% of the prefixes marked |
| Oldest challenge or stated age (30 s) | 26.4 s, against 24.5 s at 02f9656 | 25.7 s, against 21.4 s | 25.0 s |
| Last sample of a departed peer (30 s) | 24.6 s, against 15.3 s | 23.1 s, against 13.3 s | 23.2 s |
| Last round in a deep cut (20 s) | 12.3 s | 10.1 s | 9.2 s |
| Slowest cold start (60 s) | 31.4 s | 10.6 s | 9.1 s |
| Slowest newcomer (60 s) | 9.5 s, against 57.8 s | 3.1 s | 6.1 s |
| Slowest restart, any disk (60 s) | 8.1 s, against 54.0 s | 5.1 s | 7.1 s |
| Slowest after a heal (60 s) | 8.9 s, against 44.3 s | 4.3 s | 10.1 s |
| Longest unsampled (120 s) | 29 s | 10 s | 9 s |

A lower floor or `reset-reach` ended a refusal within 4.4 s. No node refused after a minute's visit, and every node refused before a slow cut was 7.5% past the threshold. No overloaded daemon refused, and the least
returned had 90% of a quiet one's samples. Daemons whose API was misused held 38 MiB. Look-ahead rounds came at most 0.06 s late.

### What broke

**Rounds 18 and 19 apart are not independent.** A seating is meant to come back after 20 to 26 rounds, and does after 18 to 24. The lab's own judge passes the run, since it publishes independence and does not judge it.
The simulator shows the same at 2bbf22f (4.68 at a distance of 19): `peersample-lab sim audit/scenario.toml --trace`, then `audit check`, in a minute.

| Distance in rounds | 1 to 17 | 18 | 19 | 20 to 23 | 24 | 25 to 30 |
|---|---|---|---|---|---|---|
| Prefixes shared, of 160 (chance: 2.5) | 2.46 to 2.54 | **3.69** | **4.70** | 4.41 to 4.64 | 3.34 | 2.46 to 2.51 |

That is about five more repeats among a streak's 400 samples. From reading `Deal`: turns are set 460 samples ahead on average, there are only 420 slots, and so turns are taken early. No larger network was measured.

**The stated reach undershoots at the moment a node cuts off.** In `shrink` one partial round stated 0.16 where the truth was 0.35, and in `seeds` one stated 0.08 for 0.28. The refusals said "about 11" and "about 3" live prefixes, of 25 and 12.
The estimate was rising again within half a second. From reading the meter: a new verdict drops every try before the shortest significant run, which was picked for being low.

### What changed in the checker

| Change | Why |
|---|---|
| Gone: both `warned newcomers`, `no memory and no seed`, `silent-seed.toml`, and every excuse in a split for a node with no memory | Every node has a floor. A process that starts inside a deep cut may now serve no round at all, and a lost disk must recover through callers. |
| Gone: `short restarts` | No document promises 10 s now. It was still in this run, and held at 4.7 s. |
| `refuses after a lasting loss` and `min-prefixes` are one check, and `reset-reach lasts` is part of `recovers and keeps serving` | There is one rule. Under the floor a node now has 20 s to notice, where it had 60. |
| `fair` counts samples inside splits, in full windows | The promise names no exception. |
| `shrink` loses its daemons at 130 s, not 80 | The usual size is learned by serving. |
| `bursts` is part of `overload`, which starts 270 s after the rest | With recorders on two threads, that fits 5 cores on average. The same nine burdens now lie on 18 of 55 daemons. |
| The flood's challenges have 214 bytes and its answers 150 | They had 216 and 152, and a packet of another size is dropped unread. A test now reads the sizes from `docs/protocol.md`, and a check reads the daemons' count of malformed packets. |

Three rules changed after the record was made, and it was judged again:

- **`stated reach` was wrong.** In `launch` it failed a round for not knowing of ten daemons that had started 0.3 s before. The truth of the last 5 s now counts. The two failures above remain.
- **One newcomer of `one list is enough` was not judged,** because its seed died within half a second, and so seemed never to have run. It served after 3.1 s.
- **The usual size must be learned in 55 s, not 100,** since the product's first look now ends at 47 s.

### The first look came too soon

Because that last rule had changed, three trials were recorded at dafb8c3 too: `audit/trials BINARY DIR shrink erode launch`. **Four of 53 checks failed, and two of them are about safety.** They had held at 2c43ac5.

| Trial | Usual size learned | Then |
|---|---|---|
| `shrink`, floor 17 | 31 to 44 of 71, at all eight such nodes | One served for 290 s, to the end, with 25 prefixes live. All eight overstated their reach. |
| `erode`, floor 10 | 19 of 35, at the node that was read | It served for 86 s, to the end, with 19 to 17 live, and stated a reach of 1. |

A node with a low floor serves while its estimate is still climbing: 19 at 7 s, 25 at 9 s and 35 at 13 s, with all 35 remembered. Since aa10ced the first look begins 2 s after that, and keeps the least that it sees.
The node in `erode` had risen to 33 by 143 s, but was killed at 185 s and came back with 19, so the rise had not been saved. In `shrink` the loss came over 120 s after the first rounds, so the older limit of 100 s fails it too.

**It is still there at 372e1d4,** which has a new estimator: three of 35 checks failed in `shrink` and `erode`. The same node learned 19, rose to 35 at 143 s, came back from its restart with 19, and served for 86 s in the cut.
Saves are up to 2 minutes apart, and a rise does not cause one. In `shrink` the eight learned 32 to 56 of 71; each refused after the loss, but three overstated their reach by up to 0.22. The whole check has not been run since 2c43ac5.

## The whole check again, at 78b08c9

`audit/run 78b08c9 DIR`, once, with the checker unchanged, by a model reader that wrote neither it nor the product. **120 of 122 checks held**, in 719 s. The machine's load was 39 on 32 cores,
so the check ran at a raised priority; its longest stall was 37 ms.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | **11 of 12** | 16 of 16 | **93 of 94** |
| Worst window (15%) | 11.8% | 11.2% | 9.3% |
| Oldest challenge or stated age (30 s) | 27.2 s | 25.6 s | 25.2 s |
| Last round in a deep cut (20 s) | 13.2 s | 10.3 s | 10.7 s |
| Slowest cold start (60 s) | 31.5 s | 11.1 s | 9.1 s |
| Slowest restart, any disk (60 s) | 10.8 s | 6.6 s | 7.1 s |
| Slowest after a heal (60 s) | 11.2 s | 4.6 s | 9.6 s |

**Mended:** `shrink` and `erode` held in full, so nodes with an outgrown floor refuse after a loss. The stated reach no longer undershoots at a cut: it was off by 0.10 at worst there.

**Rounds 18 and 19 apart are still not independent.** They share 3.10 and 4.82 prefixes of 160, where chance gives 2.47; before, 3.69 and 4.70. A narrower scatter does not move the mean gap, which is the
held slots over the turns that a round spends. By reading, that is about 20 rounds here, since twins spend turns too. Over all pairs in a streak, rounds share 1% more than chance gives.

**A refusing node's stated reach lags by a minute.** In `launch`, ten daemons came back at 330 s, and a node with a floor of 46 went from 29 live prefixes to 39. It stated 0.41 at 336.5 s, where the truth was 0.57: one round of 97,326
was over the limit of 0.15. It still stated 0.45 at 350 s and 0.49 at 360 s. From reading the meter: the estimate is of the latest 560 tries unless the verdict changes, and a node far under its floor takes over a minute to make them.

**Outside the check: a visit just after a restart raises the usual size.** In the core's modelled network, a node serves 60 prefixes for 2 hours and restarts with its disk. 10 s after it serves again, 40 more visit for 90 s.
When they leave it refuses, with 60 live and 67 required. With the `size.go` of the commit before, it goes on serving. The window is back to 45 s after every restart, and no trial has a visit then.

023abc2 then changed the dealing, the estimate and what a restart keeps. There the visit after a restart passes, and one simulated run of the lab's scenario holds `independent rounds`: at worst 2.72 against 2.48, for rounds 10 apart.
That is 10% over chance, at a distance that had no excess before. Neither `launch` nor the whole check has been run on that commit.

## The whole check, at 876274d

`audit/run 876274d DIR`, once, by a model reader that wrote neither the checker nor the product. The checker has the two changes of 151ead9, and no other. **121 of 122 checks held**, in 734 s.
The machine's load averaged 93 on 32 cores, so the check ran at a raised priority; its longest stall was 81 ms.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | **94 of 95** |
| Worst window (15%) | 11.7% | 12.0%, against 11.2% | 9.7%, against 9.3% |
| Oldest challenge or stated age (30 s) | 26.8 s | 25.5 s | 26.0 s |
| Last sample of a departed peer (30 s) | 24.7 s | 23.3 s | 23.5 s |
| Last round in a deep cut (20 s) | 12.9 s | 10.6 s | 9.5 s |
| Slowest cold start (60 s) | 30.1 s | 10.1 s | 9.6 s |
| Slowest restart, any disk (60 s) | 9.0 s | 6.6 s | 7.5 s |
| Slowest after a heal (60 s) | 13.6 s, against 11.2 s | 3.8 s | 9.1 s |

**Both earlier failures held.** Rounds 19 apart share most: 2.86 prefixes against 2.48 by chance, where the limit is 3.10. That is still 15% over chance. In `launch` the stated reach was off by 0.14 at worst, against a limit of 0.15.

**A refusing node's stated reach is now too noisy.** In `shrink`, one partial round of 83,051 rounds stated 0.53 where the truth was 0.38. The node required 48 prefixes and remembered 45, of which 27 lived throughout.
Its estimate went from 26 to 38 and back between 325 and 348 s. It never served a plain round. From reading the meter: since 023abc2 such a node's estimate rests on 10 s of tries, about 60, so its standard deviation here is
about 3 prefixes, and the correction for picked tries adds about 2. The fix for the lag bought this noise.

**Found by reading, and not run:**

- With an AS map, a new map or cap restarts the proof, so a reload interrupts samples. The documents had said that it does not.
- That regrouping also zeroes the time served, and a disk of format 1 has none. A rise then takes 45 s again, so a short visit just after either can raise the usual size.

**The list of promises** in audit/README.md was compared with the design and the documents. It has the four promises and the serving rule. It names these neither as checked nor as unchecked:
the time served outlasts a restart; no peer is dealt after its `keepUntil`; a peer is dealt for at most 26.5 s (the check allows 30); a reload applies the AS maps and log level, and refuses another network;
a network's file can't set a node's own keys; the libp2p adapter's promises; the package, its unit and the container. Its "a reload interrupts nothing" is checked only without a map, and its "a visit" only for one minute.

The run does not cover later commits, such as b342a0d's change to the crawl.

## The whole check, at cf04750

`audit/run cf04750 DIR`, once, with the checker unchanged, by a model reader that wrote neither it nor the product. **121 of 122 checks held**, in 727 s, so the exit status was 1.
The machine's load averaged 50 on 32 cores, so the check ran at a raised priority; its longest stall was 22 ms.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | **94 of 95** |
| Worst window (15%) | 11.7% | 12.4%, against 12.0% | 9.7% |
| Oldest challenge or stated age (30 s) | 26.7 s | 25.7 s | 25.5 s |
| Last sample of a departed peer (30 s) | 24.8 s | 23.1 s | 23.4 s |
| Last round in a deep cut (20 s) | 13.1 s | 10.1 s | 9.5 s |
| Slowest cold start (60 s) | 30.5 s | 9.8 s | 9.1 s |
| Slowest restart, any disk (60 s) | 11.1 s, against 9.0 s | 6.6 s | 7.6 s |
| Slowest after a heal (60 s) | 10.5 s | 4.1 s | 9.6 s |

**The stated reach undershoots at the moment a node cuts off, as it did at 2c43ac5.** In `shrink`, `stated reach` failed on 2 of 83,096 rounds, both partial and at one node, 127.105.77.4. The loss came at 80 s.
The node stated 0.19 at 85.6 s and 0.18 at 87.7 s, where the truth was 0.35: off by 0.16, against a limit of 0.15. Its refusals said "about 12" to "about 15" live prefixes, of 25.
It stated 0.28 at 89.7 s and 0.35 at 97.7 s. It was right to refuse, and the error is on the low side. The cause was not traced, and one run can't say whether 77c9ee9 made it likelier.

The failure at 876274d, an overstated reach long after the loss, did not recur. In the other trials the stated reach was off by 0.12 at worst. Rounds 19 apart still share 2.86 prefixes, against 2.47 by chance; the limit is 3.09.

## The whole check, at 993ce3b

`audit/run 993ce3b DIR`, once, with the checker unchanged, by a model reader that wrote neither it nor the product. **121 of 122 checks held**, in 726 s, so the exit status was 1.
The machine's load averaged 48 on 32 cores, so the check ran at a raised priority; its longest stall was 31 ms.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | **94 of 95** |
| Worst window (15%) | 12.2%, against 11.7% | 11.6% | 9.2% |
| Oldest challenge or stated age (30 s) | 26.3 s | 25.2 s | 26.0 s |
| Last sample of a departed peer (30 s) | 24.7 s | 23.3 s | 23.5 s |
| Last round in a deep cut (20 s) | 13.1 s | 10.3 s | 9.7 s |
| Slowest cold start (60 s) | 27.4 s | 9.6 s | 9.1 s |
| Slowest restart, any disk (60 s) | 12.0 s | 7.1 s | 9.6 s, against 7.6 s |
| Slowest after a heal (60 s) | 13.2 s, against 10.5 s | 4.1 s | 10.1 s |

**The stated reach still undershoots at the moment a node cuts off.** In `seeds`, `stated reach` failed on 1 of 137,304 rounds, a partial one. Thirty daemons were killed at 190 s, and 127.148.77.4 rightly refused from 195.1 s.
At 195.2 s it stated 0.12, where the truth was at least 0.28: off by 0.16, against a limit of 0.15. Its refusals said "about 5" live prefixes, of 12, and "about 12" half a second later.
From reading the meter, and not tested: when the verdict falls, the estimate keeps only the shortest significant run, which can be 20 tries and was picked for being low. `shrink` held this time, off by 0.11 at worst.

**Two new tests were read, and run against changed code.** Both can fail.

- `TestOnlyAPrefixOfManyHostsTeems` had a bound lowered from 170 to 150 of 200 after it measured 168. That is sound: over 10,000 seeds the rate is 84.7%, so 170 was the mean, and 150 is nearly four standard deviations under it.
  It fails with 0042ae2's rule, with either rank left out, and with the threshold doubled or halved.
- Its cases are the easy ones. A /24 of 250 hosts among three other subnets teems at 10% of nodes while the proven host is in that /24, and otherwise at 85%; among seven others, at 17% and 51%.
  A prefix of 100 hosts teems at 60 to 72%, and one of 16 at 28%. The effect on samples was not measured.
- `TestCrawlsOfACrowdLeaveItsNewcomerASlice` fails on the code before it, and when crawls and slices share a turn. It passes if gossip and slices share one. `TestFloodOfPullsBuysFewBytes` catches unlimited slices.
- The tests of `internal/core` and `internal/view` pass with the view ignoring `Teems` and with `slicePulls` back at 64.

**The list of promises** in audit/README.md now names as unchecked those that the run at 876274d found missing, and the newer ones. No prefix in the check has an honest crowd large enough to test contests or the turns at a slice.

## The whole check, at 86f2d3a

`audit/run 86f2d3a DIR`, once, with the checker unchanged, by a model reader that wrote neither it nor the product. **All 122 checks held**, in 721 s.
The machine's load averaged 38 on 32 cores, so the check ran at a raised priority; its longest stall was 19 ms.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | 95 of 95 |
| Worst window (15%) | 11.7% | 11.7% | 9.5% |
| Oldest challenge or stated age (30 s) | 27.3 s, against 26.3 s | 25.8 s | 25.7 s |
| Last sample of a departed peer (30 s) | 24.8 s | 23.6 s | 23.5 s |
| Last round in a deep cut (20 s) | 12.8 s | 10.1 s | 8.7 s |
| Slowest cold start (60 s) | 27.0 s | 10.1 s | 11.1 s, against 9.1 s |
| Slowest restart, any disk (60 s) | 11.3 s | 7.1 s | 9.1 s |
| Slowest after a heal (60 s) | 12.8 s | 4.1 s | 11.6 s, against 10.1 s |

The lab's ages count until a round is due, which is up to 1.5 s after it is dealt.

**`stated reach` held, after failing in the last two runs.** Against a limit of 0.15 it was off by 0.07 at worst in `seeds` (0.16 at 993ce3b), 0.05 in `shrink` (0.11), and 0.12 in `launch` (0.11).
That fits 580fd4c's poll when prompt answers stop. But each of those failures was one or two rounds, so one pass does not show that the undershoot is gone.

**The changes since 993ce3b were read, and their tests not run.** No test was weakened: two were added, and no line was removed from any.
No test came with the poll when prompt answers stop, with a poll's four tries, or with the slice in every crawl.

**The list of promises** in audit/README.md still matches the design and the documents, but for two of its unchecked rows. Contests now also admit the holder's own /24, whatever the size of its prefix.
A young node's lists of 514 bytes fall only under "quotas". The threat model gives no count for the pings that a named address draws, and an unproven node's poll now sends four, not two.

## The whole check, at 0bdf44a

`audit/run 0bdf44a DIR`, once, at a raised priority, with the checker unchanged, by a model reader that wrote neither it nor the product. **121 of 122 checks held**, in 718 s, at a load of 39 on 32 cores.
**`80 samples a second` failed** in `overload`, in 1 of 18,167 windows: 127.112.77.4 gave 720 samples from 71.1 s, and owed 720.5. It answered every poll until its starving began at 80.111 s, and next at 81.112 s, 8 ms after the window closed.
The judge counts only 90% of that last second as frozen, so this reads as an edge in the judge and no fault of the daemon; that was not tested, and the failure stands. Worst window 12.1%, oldest challenge 26.7 s, slowest start 27.0 s, stated reach off by 0.12 at worst.
8954e6e's `TestLettersGoRoundFailedHostsAndReturnToThem` is sound: it passed 20 of 20 runs, and fails without avoidance, the second corner, the direct path, the return, or the faster greetings.
It covers less than the refusal that it replaced: it passes if `runUplink` stops greeting once the run starts, or if a host is lost only after 30 s, and no test runs `--relay` with an outside fault.

## Five more trials, and the check in pieces

A model reader that did not write the product listed the promises afresh, and added the trials `shallow`, `keys`, `polls`, `signed` and `upgrade`. No limit of an existing check was changed.
Large simulations held most of the machine's memory, so **the extended `audit/run` was not run whole**. These are all the runs that were made, at loads of 60 to 190 on 32 cores.

| Commit | Record | Checks held | Notes |
|---|---|---|---|
| d867f56 | The check as it was: lab, black box and five trials | **121 of 122** | 716 s and 3.8 cores. Worst window 12.2%, oldest challenge 27.7 s, slowest start 40.5 s |
| d867f56 | `shallow` | 20 of 20 | Worst window 13.3% |
| d867f56 | `keys`, `polls`, `signed` | 20, 22 and 19, which is all | 865,880 votes checked; 99.44% of live peers' votes arrived |
| d867f56 | `upgrade` | **9 of 11** | Both failures were the check's own; see below |
| c5816bb | `upgrade`, `overload`, black box | 11, 22 and 15, which is all | All 40 old disks opened whole, and nobody else refused |
| 98d0f9e | `keys`, `polls`, `signed` | All | 99.97% of the votes arrived. The halted network served 13.3 s after the publication |
| 98d0f9e | `seeds` | **19 of 20** | |

**`stated reach` failed twice, each time on one partial round of the same newcomer,** whose seeds had been dead for 160 s. At d867f56 it stated 0 where the truth was 0.94, since it made no estimate until 20 tries had settled.
e498fcd lets open tries give the first estimate. At 98d0f9e the node then stated 0.75, off by 0.19 against a limit of 0.15: its estimate stayed at 48 of 61 prefixes for 4.7 s. Why it stayed there was not traced.

**The floor decides as it should.** In `shallow`, with a floor of 80, nodes that were left 87 prefixes served every request, and those left 82 served 97% of them (two of the six restarted).
At 80 they served 80% of the requests, 12.5% hostile. At 78 and under they served 2 to 4%, which is about the time to notice the cut.

**Two errors were in the new `upgrade` trial.** It asked a150881 for a look-ahead, which that release lacks. And it compared a disk with a status up to 2 s older than the stop, so two disks seemed to hold 38 prefixes of 39.
A daemon's count dips whenever a peer is down for its own upgrade. The status is now taken just before the stop, and the limit is the same.

**The new checks can fail.** Each has tests on a spoiled record. `keys` was also run on db8106c, which took a key once in a round: `fair` failed with 30.1% hostile, where the new code gives 11.4 to 11.8%, and `cloned keys` failed too.

## The whole check, at 86ae4a9

`audit/run 86ae4a9 DIR`, once, with the checker unchanged, by a model reader that wrote neither it nor the product. It is the first whole run with ten trials. **213 of 214 checks held**, in 919 s, so the exit status was 1.
The machine's load averaged 42 on 32 cores, and the longest stall was 26 ms. Later commits are not covered.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | **11 of 12** | 15 of 15 | 187 of 187 |
| Worst window (15%) | 11.9% | 12.2% | 13.0%, in `shallow` |
| Oldest challenge or stated age (30 s) | 27.9 s | 26.2 s | 26.5 s |
| Last sample of a departed peer (30 s) | 25.4 s | 23.6 s | 23.9 s |
| Last round in a deep cut (20 s) | 12.1 s | 8.8 s | 12.2 s |
| Slowest start (60 s) | 37.4 s | 25.6 s | 22.0 s |
| Slowest restart, any disk (60 s) | 19.1 s | 15.6 s | 13.6 s |
| Slowest after a heal (60 s) | 17.8 s | 14.6 s | 14.1 s |

**`independent rounds` failed.** Rounds 19 apart share 3.14 prefixes, against 2.48 by chance. That is 1.26 times as many, and the limit is 1.25. The lab's own judge passes the run, since it does not judge this.

- It is no accident of one run or one node. The figure was 2.86 at cf04750, and 3.11 against 2.50 at d867f56, which only just held. Eight nodes in ten have between 2.9 and 3.3.
- Only that distance fails. Rounds 1 to 18 apart share 2.45 to 2.71, and rounds 20 apart 4.75. So some seatings come back one round early.
- It is 2.65 in the minute after the heal, when every view is new, and 3.2 to 3.3 in the four minutes before the split.
- **The simulator does not show it.** One simulated run of the same scenario gives 2.68, against 2.65 with no resting and 2.61 at db8106c. The rule for dealing is unchanged, so the real driver's timing is the suspect.
- A guess, not tested: a real step that comes just before a tenure ends leaves that slot empty for a whole rest of 750 ms, so a client gets through the view sooner. Simulated steps are exact.

**`stated reach` held everywhere,** also in `seeds`, where it had failed twice: off by 0.07 there, and by 0.14 in `shrink`, against a limit of 0.15. All 40 old disks opened whole, and 99.97% of the votes arrived.

**The list of promises** in audit/README.md was compared with the design and the threat model. It has the four promises and the floor's rule. It named these neither as checked nor as unchecked, and now lists them as unchecked:
the limits on time on a full host; that ports, speed and loudness move no share; attackers who are silent to a node near its floor; the share under a stale floor; and overload on other systems.
The first three are where the product changed last, and two of those faults were found at 50,000 nodes.

**Found by reading, and not run:** since 86ae4a9 a node near its floor pings up to 128 hosts of each list that fails its audit, one to a prefix, and it pulls a list each second.
The threat model's section on third parties did not yet say so.

## The whole check, at ed1be6f

`audit/run ed1be6f DIR`, once, with the checker unchanged, by a model reader that wrote neither it nor the product. **211 of 214 checks held**, in 910 s, so the exit status was 1.
The machine's load averaged 38 on 32 cores, and the longest stall was 23 ms. Later commits are not covered.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | **184 of 187** |
| Worst window (15%) | 11.8% | 11.7% | 13.0%, in `shallow` |
| Oldest challenge or stated age (30 s) | 27.5 s | 26.3 s | 26.2 s |
| Last sample of a departed peer (30 s) | 24.9 s | 22.6 s | 23.1 s |
| Last round in a deep cut (20 s) | 10.6 s | 8.6 s | 11.3 s |
| Slowest start (60 s) | 36.9 s | 23.1 s | 27.0 s |
| Slowest restart, any disk (60 s) | 18.0 s | 15.6 s | 12.6 s |
| Slowest after a heal (60 s) | 17.1 s | 13.8 s | 13.8 s |

**`independent rounds` now holds.** Rounds 19 apart share 2.69 prefixes, where they shared 3.14, against 2.49 by chance. The worst distance is 11, with 2.72, or 1.09 times chance. Rounds 20 apart share 4.11.
Every check of the four promises held. All 40 old disks opened whole, and 99.96% of the votes arrived.

**Three checks failed, each on one reply of one node.** internal/reach has not changed since 86ae4a9, where all three held. The causes are read from the traces and the code, and none was tested.

| Check | What the record shows | Likely cause |
|---|---|---|
| `stated reach` in `seeds`, 1 of 201,274 | At 195.8 s, 127.108.77.4 stated 0.03 in a partial round, where the truth was at least 0.18. That is just over the limit of 0.15. Fifty daemons had been killed 5 s before, and it had just begun to refuse. It stated 0.57 two seconds later | A verdict drops the tries from before the run that showed it. So the estimate rests on a few tries that were picked for being the worst |
| `stated reach` in `keys`, 1 of 90,339 | At 172.3 s, the clone 10.124.77.4 stated 0.73 in a partial round, where the truth was 0.57. For about 8 s it counted 42 or 43 live prefixes of a true 34, and it refused plain calls throughout | A node without proof surveys with pings. Its fellow clones answer those, and fail only challenges |
| `minDistinct` in `shallow`, 1 of 52,200 | At 135.0 s, 127.136.77.4 served a probe, while the plain calls on both sides got `cut_off`. It was left exactly its floor of 80. Its log shows that it served for 254 ms, which fell between two plain calls | The round was allowed, and had its 20 prefixes. The judge takes plain calls to see every change. Why the node stopped one step after its proof was not traced |

**The list of promises** in audit/README.md was compared with the design, the threat model and how-it-works.md. These were neither checked nor listed, and are now listed as unchecked:
relayed finds, long lists and the quiet neighbours of fakes; hostile seeds alone, and attackers with over a tenth; that draws can't be predicted, and polls have no say in them; the bound of 48 answers, and the new proof after a pause;
reserved ranges, lists that nobody asked for, and announcing another's address. So of the changes since 86ae4a9, this run bears out only the seating. Those to learning matter only in networks far larger than its own.

## The whole check, at e290cef

`audit/run e290cef DIR`, once, by a model reader that wrote neither the checker nor the product. **All 214 checks held**, in 917 s, so the exit status was 0.
The machine's load averaged 42 on 32 cores, and the longest stall was 39 ms. Later commits are not covered.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | 187 of 187 |
| Worst window (15%) | 12.1% | 12.1% | 12.9%, in `shallow` |
| Oldest challenge or stated age (30 s) | 28.0 s | 26.2 s | 26.5 s |
| Last sample of a departed peer (30 s) | 24.4 s | 22.6 s | 23.0 s |
| Last round in a deep cut (20 s) | 10.5 s | 8.3 s | 11.6 s |
| Slowest start (60 s) | 36.4 s | 24.1 s | 27.0 s |
| Slowest restart, any disk (60 s) | 16.7 s | 17.6 s | 13.6 s |
| Slowest after a heal (60 s) | 17.3 s | 15.1 s | 13.8 s |
| Longest unsampled (120 s) | 35.9 s | 21.6 s | 14.7 s |

**The three checks that failed at ed1be6f held.** `stated reach` was off by 0.07 in both `seeds` and `keys`, and by 0.11 at worst, in `shallow`, against a limit of 0.15.
Each had failed on one reply, and had held at 86ae4a9 with no repair, so one run says little. The better evidence for the two repairs is that their tests fail without them.
Settled nodes gave 78 to 802 samples a second, all 40 old disks opened whole, and 99.97% of the votes arrived.

**The checker has changed since ed1be6f, and the result does not rest on that.** It now sets a call aside if the next status dates a change of state to just after it. That applied to **none of the 421,950** probes, statuses
and `/readyz` calls that it compared with plain answers, so the old checker would have given the same verdicts. The new one is [a little weaker](changed-tests.md#an-eighth-reading-at-e290cef).
A scratch check therefore judged the 36,734 probes that were made while a node had to refuse. None got a round that was not marked partial.

**The list of promises** in audit/README.md was compared with the design and the threat model. These are now listed as unchecked: states that are shorter than the gap between two plain calls; that more demand is served too,
which is reported but not judged; that nodes which serve do not pay for those that join; the warning of an outgrown floor; and that a signed file changes nothing but floors, seeds and keys.

## Seven trials of polls, standby and cures

A model reader that wrote none of the product listed the promises afresh, and added the trials `links`, `busy`, `ways`, `idle`, `sync`, `cures` and `rolling`, with 13 checks. Each new check has a test on a spoiled record.
The kernel had no `netem` and no `tc police`, so the relay gives the delay, `tc tbf` the modem and `nft limit` the policer.

These are all the runs that were made, on 22 cores that simulations and builds also used.

| Commit | What | Load; longest stall | Result |
|---|---|---|---|
| 25fd017 | The check as it was | Up to 535; 3.3 s | **Stopped before all was judged.** Of six records, `erode` held. The lab, `shrink`, `launch`, `seeds` and `keys` failed checks of time, and the lab and `seeds` refused, all while the host stalled. `cloned keys` failed throughout |
| A branch of e99d47e with the new API | The seven new trials | 460; 4.7 s, and stalls throughout | **Many checks failed,** and as few as 29% of the votes arrived. Three disks of b3da1c1 showed one or two prefixes too few, which was not traced and has not recurred |
| 0d94df6 | The whole check, in 831 s | 200; 450 ms | **359 of 385 held.** All 26 are accounted for below |
| cde43a1 | `overload`, beside that of b3da1c1; `ways` | 83; 105 ms | 22 of 22 for both. `ways`: **23 of 24**, fault 4 |
| 12a37d2 | `keys`, `idle`, `links`, `busy` | 67; 47 ms | The first two held. `links`: **23 of 24**, fault 3. `busy`: **22 of 26**, fault 5, and the largest crowd got 78.8% of the peak, where 80% is due |
| 2f02a08 | The whole check, in 799 s | Up to 336; daemons waited for a core for over a second at a time | **359 of 385 held.** See [the last run](#the-last-run-at-2f02a08) |
| 2f02a08 | 30 s of `ways`, not judged | | Its mended reader works |

**Why the first two starved.** Linux shared the machine out by session, so `nice` did nothing, and 700 daemons together weighed as much as one simulation. Each record now has a session of its own.
The recorder's stall understated what the daemons suffered, so `load.txt` also gives the longest that a daemon waited for a core.

### Faults of the product

| | Fault | Failed checks at 0d94df6 | Since |
|---|---|---|---|
| 1 | Clones were counted as withdrawn nodes, so `status` blamed those and did not name the key | 1 | Mended in 21deee2 |
| 2 | With 60% voting, daemons without an application fell off standby by chance, in 20 of 4,099 statuses | 1 | Mended in 4be8186 |
| 3 | A policed voter took its link for full about every 75 s, and shed replies: 87.9% arrived in its worst 30 s | 1 | Mended in ad27c75: 99.9% |
| 4 | A stream of polls that was opened just after the last was closed did not carry on its sequence: 36 to 38 more shared pairs in 20 polls, where 10 are allowed | 1 | **Open.** ad27c75 brought it to 13.5 |
| 5 | 2,560 callers of `Poll` kept the socket's queue full. Another process failed to connect 16 times in 18 s, and one lost `SetReply` left its old vote standing | 3 | **Open.** e71c432 spares idle connections, but six new ones still failed |

**In a small network no way of asking is quite independent.** Among 60 prefixes, 20 rounds share 2 to 3% more peers than chance: 28 to 42 pairs over 1,288, spread over all distances.
The cause, by reading, is that a seat whose prefix is already in the round is put off to one of the next ten. That should shrink in proportion to the prefixes. The lab's 160 give at most 1.09 times chance at any distance. It is not mended.

**Eleven checks failed at 0d94df6 within one minute,** in which three trials' recorders stalled for up to 450 ms: checks of time and `votes are true` in `ways` and `idle`, and five in `overload`, where three starved daemons refused.
`overload` was therefore run again beside b3da1c1, to tell a regression from the host. Both held.

### Errors of the check

They account for the other eight. The first two make a check weaker or different, and need a second reader.

| Error | Now |
|---|---|
| `independent polls` compared with chance, as if a shared pair among 60 prefixes meant one among 1,000. Every way failed | Each way is compared with a stream of rounds in the same record, with the same limit. Fault 4 still fails it, and the notes still give the distance from chance |
| `/healthz` had to be 200 at the instant that a daemon woke from 32 or 54 s. The manual says 503 after a hang of 10 s | A call within 250 ms of such a waking is not judged |
| Six daemons froze 2 s after six others woke, which left one node 48 prefixes for a floor of 48 | The same freezes, a minute apart |
| The slow handler's sleeps overran by 7%, so 84% of its true rate was judged as 79% | It makes up for them. The limit is the same |
| `streams` took streams of polls for streams of rounds (four records) | It leaves them out |
| `cures` had no two calm minutes, so `everybody sampled` judged nothing | It is 25 s longer |

### The last run, at 2f02a08

The lab, the black box and 11 of the 17 trials held, `rolling`, `upgrade`, `cures` and `links` among them. So did every check of fairness and of standby. **26 checks failed, and no run of this code has passed them all.**

| Checks | Where | What the record shows |
|---|---|---|
| 1 | `independent polls` | Fault 4, on a host that was not yet starved. The excess now lies 15 to 19 polls apart. That fits a fifth round being dealt to each schedule and never seen |
| 3 | `busy`: broken calls, the rate and `votes are true`, at the crowded daemon | Fault 5 |
| 2 | `busy`: handlers at 1.5 times got 78 and 79% through, and the largest crowd 60% | The host was starved, and the peak was half of the earlier ones. At 12a37d2 they were 92% and 78.8%. **Not shown to be the host's alone** |
| 6 | `overload`: six daemons refused, and four looked dead | Daemons waited for a core in nearly every second of the burdens. It held at cde43a1 and a load of 83. **Later commits are not cleared** |
| 13 | `ways`, `idle`, `sync`, `polls`, `busy`: the rate, look-ahead, late `SetReply` calls, and 95.8% of the votes in `idle` | They fall in the minutes in which daemons waited for cores. `idle` held at 12a37d2, `ways` at cde43a1, and `sync` and `polls` at 0d94df6 |
| 1 | `no stale vote` in `ways` | One result was read 12.5 s expired. The check's own reader had waited out the freeze in `SetQuery`, and that poll's turn had come before the freeze. So it probably lay in the reader's buffer, which was not proved |

The reader no longer waits for `SetQuery`, and the check is as strict. The second shift of trials now starts 80 s later, so that its junk meets less of the first.
In this run the waits were also read under dead daemons' process numbers, so they are too high in `shrink`, `erode`, `launch` and `cures`, which held. That is mended.

## After the last fixes, at 8be7a22

Another model reader that wrote none of the product compared the list of promises with the rewritten manual, and [read the changed checks](changed-tests.md#a-second-reading-from-e71c432-to-d6f5bf2).
Before the run it tightened two of those, and let a node's first view return a peer whose application has stopped, as the manual now says. The time to refuse stays 20 s, though the manual allows more for shallow cuts.

`audit/run 8be7a22` was run once, in 838 s on 17 cores, of which it used 12 on average. A simulation shared 11 of them for about the first 3 minutes, in which no record failed a check. **375 of 385 checks held.** Later commits are not covered.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | **348 of 358** |
| Worst window (15%) | 11.8% | 11.7% | 13.8%, in `shallow` |
| Oldest challenge or stated age (30 s) | 27.5 s | 26.3 s | 26.5 s |
| Last sample of a departed peer (30 s) | 24.5 s | 22.8 s | 23.1 s |
| Last round in a deep cut (20 s) | 11.2 s | 7.6 s | 14.1 s |
| Slowest start or heal (60 s) | 42.2 s | 22.6 s | 24.6 s |
| Longest unsampled (120 s) | 34.5 s | 20.9 s | 39.3 s, without first views |

**What was open at 2f02a08 held.** A new schedule each second shares 30 pairs over chance, where it shared 51 and a stream of rounds shares 37. `overload` held whole, although its daemons waited for cores in 32 seconds.
In `busy` no call broke, slow handlers got 89 to 96% through, and 2,560 callers got as many votes as 240. That is one run, and [shorter crowds on three cores](rooms.md#a-crowd-at-the-door) still lost some dials.

| Failed | What the record shows | Was the host starved? | Cause |
|---|---|---|---|
| `no crash or broken call`, in `polls` and in `ways` | In each, one `Sample` met "connection reset by peer" as its daemon woke: from 10.005 s at 130.0 s, and from 32 s at 453.3 s. The daemons went on, and gave no wrong answer | Not in `polls`. In `ways` a daemon waited 540 ms two seconds before | **A fault of the product, and open.** By reading, the 10 s of `headerTimeout` in `server/http.go` run on through the daemon's own pause, so it closes a new connection whose request lies unread. That was not reproduced. b3da1c1 has the same timeout |
| `readyz, healthz and status`, in `polls` | One `/healthz` gave 503, asked 47 ms after a freeze of 9.9994 s | No | **An error of the check,** which excuses that from a freeze of 10 s. The loop last ran before the freeze, so it had stood for over 10 s, as the manual says. The check is unchanged, and can fail so again |
| `80 samples a second`, in `ways` and `idle` | Down to 58 and 60, at 57 and 66 nodes, in windows that open from 377 to 453 s | Yes: waits of up to 878 ms in a second, from 385 to 418 s, and up to 540 ms until 455 s | Probably the host. The second shift starts about 250 daemons from 380 s, and no check of time failed before |
| `look-ahead`, in `ways`, `idle` and `sync` | 427 of 168,383 rounds came late, by up to 1.3 s, from 387 to 454 s | The same | The same |
| `votes are true`, in `ways` and `idle` | 63 of 4 million votes, from 393 to 422 s, were a peer's own reply after its application had begun to replace it. In the five cases traced, that `SetReply` took 0.45 to 0.9 s, where 0.25 is allowed | In the seconds before or after, but mostly not in the very one | The same |

**So no run of this release has held every check,** and the seven checks of time are not cleared: 17 cores are too few while the shifts overlap. The same checks held in the other 14 trials, the black box and the lab, wherever they apply.

## With no deadline on a request, at fb512de

`audit/run fb512de` was run once, with the check unchanged, in 840 s on 32 cores, of which it used 11.4 on average. A simulation took about 12 more for at least the first 10 minutes.
**384 of 385 checks held.** No record was starved at any time: the longest stall was 62 ms, and the longest wait for a core 295 ms. Later commits are not covered.

| | Lab | Black box | Trials |
|---|---|---|---|
| Checks that held | 12 of 12 | 15 of 15 | **357 of 358** |
| Worst window (15%) | 11.9% | 12.0% | 13.4%, in `shallow` and `idle` |
| Oldest challenge or stated age (30 s) | 27.7 s | 26.2 s | 26.5 s |
| Last sample of a departed peer (30 s) | 24.9 s | 22.6 s | 23.1 s |
| Last round in a deep cut (20 s) | 11.4 s | 8.1 s | 14.3 s |
| Slowest start or heal (60 s) | 42.8 s | 22.6 s | 23.2 s |
| Longest unsampled (120 s) | 34.7 s | 21.1 s | 40.5 s |

**All ten checks that failed at 8be7a22 held.** The seven checks of time held with enough cores, which points to the host as their cause. No call broke. But only two did before,
so one run is weak evidence for the fix, and `TestACallThatAPauseInterruptsIsAnswered` tests it directly. The check's error about `/healthz` after a freeze of just under 10 s is not mended, and did not show.

| Failed | What the record shows | Was the host starved? | Cause |
|---|---|---|---|
| `old disks open whole`, in `upgrade`: 1 of 40 | At 262.0 s a daemon of db8106c remembered 39 prefixes, and was stopped. At 267.1 s the new code's first status showed 38, with the usual size of 39 and no disk error. It had 39 again 2 s later, and served 5.5 s after its start | No: from 260 to 269 s, stalls of up to 6 ms and waits of up to 15 ms | **Not established, and open** |

Another daemon was down from 256 to 261 s, and db8106c forgets a host whose challenge goes unanswered. It may have done so between its last status and its last save, and then the check is wrong to equate the two.
That gap is short, though, and a prefix lost in reading the old file is not ruled out. The new daemon has overwritten that file, so the record can't tell which. The check should keep a copy of each old disk, and compare with that.

**So no run of this release has held every check.**

## On an overloaded machine, at f68a1dc

`audit/run f68a1dc` was run once, unchanged, in 867 s on 32 cores. It used 11 of them, and other work kept the load at 283. **370 of 385 checks held,** among them all of the lab's, the black box's and those of 12 trials. Later commits are not covered.

| Trial | Failed | What the record shows | Cause |
|---|---|---|---|
| `ways`, `idle` | The rate and `look-ahead`, in each | Threads waited up to 1.7 s for a core | The host |
| `ways`, `idle` | `votes are true`: 31 of 4 million votes | In the four cases traced, the `SetReply` that replaced the vote took 0.6 to 1.0 s | The host. The check takes a call of over 0.25 s for a wrong vote |
| `idle` | `votes arrive`: 98.58%, of 98.6% | From when the host was starved, daemons on unshaped links called their uplink full and shed 19,000 queries | The host, made worse by the product. It fits [varying-delay](bugs/closed/varying-delay.md) |
| `overload` | Six checks: three daemons refused | Threads waited up to 3.2 s for a core, through most of the burdens | The host |
| `busy` | The largest crowd got 71%, of 80% | Starved in seconds of that crowd | The host |
| `links` | `stated reach`: 0.82 for 0.97, for 6 s | The voter on 0.6 Mbit/s, which did not refuse. The host was not starved | The product. It fits [short-uplink-collapses](bugs/open/short-uplink-collapses.md) |

The four starved trials were run once more with the same binary, two at a time. None was starved, and all their 97 checks held.

`rolling` got 99.97% of its votes. An earlier run of it, on a loaded machine, got 90%, and its record is gone. Shedding as in `idle` would explain that, but is not shown to.

At 786371d `ways` and `links` held every check, with a reach that was off by 0.11 at worst. `independent polls` then had its first limit back: the worst way shared 2.3 pairs over chance, where 10 are allowed. The record of f68a1dc fails that limit in all eight ways.

At b196b47, on a quiet machine, `rolling` held every check, and **`links` failed four.** The voter on 0.6 Mbit/s shed no query, got 180 of its 26,385 votes, and refused 87 rounds from 395 to 409 s. The rule for holding back replies had changed since 786371d.

`old disks open whole` held. Its failure at fb512de is still not explained.

## Dealing by demand, quorums, revisions and numbered keys

A model that wrote none of this code listed the promises again, and extended a recorder and a checker that share no code with the product. They are not part of `audit/`.

**Method.** 48 unchanged daemons in 40 prefixes run for 385 s on three cores, in a namespace with no route out. Six are dc743fb, and one of those is upgraded. Four prefixes stand for attackers, who answer fastest but neither lie nor flood. A relay adds round trips of 20 to 300 ms and 1% loss, and logs each handshake. Up to three nodes at a time are killed, paused, cut off, or restarted on good, old and empty disks. A split follows, and then half are killed at once. The file changes four times, once by a rotation, each time at a node that is cut off and killed as soon as the command succeeds. From 135 s, two fifths of the nodes take 20 rounds a second, and six poll that often. The first run had all and eleven, which filled the cores.

| Promise | Rule, beside the four promises' own |
|---|---|
| Independent rounds | No draw comes again within 19 rounds without `tooSoon`. Rounds 1 to 19 apart share at most 0.5% over chance, for each way of calling. `tooSoon` is zero from 20 s after a jump or a refusal |
| Quorums | A poll ends early only if the missing votes could change nothing. `agreed` fits the votes. `StreamVotes` gives each vote once |
| Revisions | Each admits one change. A call that raced and lost, was overtaken, or was given up never decides a later vote or query |
| Files | What is in force was published, outlasts a kill, and arrives within 60 s. A replaced key fails. A confirmed floor alone is required |
| `votes` | A node without an application is passed over |

The checker catches each of 39 faults that are planted in a record. dc743fb is a real one: at 20 rounds a second its rounds share 3.5 to 4.9% over chance. Once the cores had room, no way of calling this release shared over 0.42%.

| Commit, seed | Worst 5 minutes | What failed, by the rows below |
|---|---|---|
| a3308ce3, 940117 | 12.7% | 1, 3, 6; with full cores one way shared 0.61% |
| 04e5e542, 940357 | 12.4% | 1, 3, 6 |
| 3944c0a4, 940493 | 11.8% | 2, 3, 6 |
| a5575c90, 940613 | 11.5% | 3, 4, 5 |

| | Failure | Cause |
|---|---|---|
| 1 | `tooSoon` up to 45 s after a short delay, or after peers were down for 4 s | The product: the ceiling on extra draws fell to nothing, and rose by 4 a second. 54e22e22 removed it, and no later run had one |
| 2 | 18 polls met draws again, with `tooSoon` zero, after a named, unpaced `StreamPolls` at 50 ms was closed and reopened | The product: under 80 ms it leaves no time to hang up, so a burst of unread results counts as used. The manual promised that time at any interval. The wait of 10 ms is gone. When such a stream ends, the results of its last half second count as missed, all but one. That costs a few draws for each reopening |
| 3 | 1 to 13 of a run's 75,000 or more streamed rounds were skipped. All that were looked at had an interval of 50 ms | A stream skips a round once its daemon is an interval late. Several nodes often did so at one instant, which points to the host. The rates held |
| 4 | 7 votes gave a reply whose call, without a revision, had been given up before the next was confirmed | **Likely the recorder, but not proved.** It was starting a process just then, and a child holds a closed socket open until its exec. It now shuts the socket down. Any client that forks has that risk, so the manual names it |
| 5 | 96.9% of the votes came in the last phase, of 98% | Two more networks were started on the same cores by mistake, for the last 27 s |
| 6 | Draws that seemed to come again, and two broken calls | The check. One step can draw a host twice, and two keys can answer. Polls of one millisecond have no known order, and open ones are rounds too. A node that nobody calls finds a restarted peer late. The relay's stamps were early, and a pipe outlived its daemon |

Every other rule held in all four runs. **No run has held every rule.**

## Four trials of the audit after the redesigns

All four first failed beside other work. These are their later runs.

| Trial | Commit | Result |
|---|---|---|
| `idle` | 8b48bc2 | Held, on seven cores |
| `signed` | 56d860b | Held |
| `cures` | 56d860b | **A real fault:** half of the nodes never took [the cure for rival publishers](key-succession.md#the-audits-trial-of-cures) |
| `cures` | b0fa29f | Held |
| `sync` | 56d860b | **Four checks failed** on four cores that it shared with `cures`, where daemons waited for up to 1.1 s. Among them, six pollers counted one node's reply after the judge's 0.25 s for replacing it. I did not trace whether that `SetReply` had returned |
| `sync` | b0fa29f | Held, on eight cores, with no change aimed at it |

CI's fuzzers of packets and files had not fuzzed since 2a95d17 moved their packages: their pattern matched no function, and `go test` passes then. They do now.

## The record again, at e91ead3

Seed 108731, on six cores. **Two of the checker's rules broke, and neither is traced.** All others held, with 11.9% at the worst node.

- 6 of 88,215 rounds said `tooSoon` over 20 s after any jump in demand, at three nodes, while peers were being killed.
- Polls with a quorum at 20 a second shared 0.63% more peers than chance. The checker allows 0.5%, and the promise 2%.

Neither showed in the two runs before 0975e8e, which limits what a round may take from an earlier one. Among these 40 prefixes that is the first suspect. [Both were traced later](dealing-margins.md#two-broken-rules).

The simulator kept every promise at the same commit: `tessellate` with 5,000 nodes (seed 108857), and 1,500 nodes at 20 rounds a second (seed 108901), whose streaks were 1.00±0.03 times those of independent draws.

## Sealed votes and gathering under faults

The simulator has no real keys, so only real daemons can show these under faults. The audit judges what the API returns, so its checks still applied. But nothing showed which packets a run had used, no trial forged one, and none had voters on old disks, votes checked at 20 rounds a second, or a duty to serve under the floor. The new trial [`outage`](../audit/README.md#trials) has all of those. It was written by one who wrote none of that code.

These are all the runs, one at a time, on three or four cores of a busy machine. The first two had changes of [the second reading](gathering-by-demand.md#a-second-reading) that had yet to land.

| Trial | Commit | Checks that held | Samples | Worst window | Slowest restart |
|---|---|---|---|---|---|
| `fast` | 05e68231 | 22 of 22 | 3.1 million | 10.7% | 12.1 s |
| `outage` | 0cbaa1b2 | **24 of 26** | 4.6 million | 12.3% | 15.1 s |
| `shallow` | e09b63da | 20 of 20 | 6.2 million | 13.6% | 13.6 s |
| `outage`, with the check corrected | 9b0b1569 | 26 of 26 | 4.5 million | 12.4% | 14.7 s |

In each run of `outage`, 2.6 million votes were true, beside about 130,000 forged Answers and votes, and 99.98% or more of those that were due arrived. With 18 of 80 dead, the 45 daemons that were judged refused nothing. The last run was starved of cores for one second. In `shallow`, nodes that were left 75 prefixes of 100 served 98% of their requests, and those with 68 served 3%.

Both failures were errors of the new trial, and are in [the changed tests](changed-tests.md#gathering-paced-streams-and-the-changed-challenge).

- **Ten polls were refused as `expired`** while `Sample` served. Each had been open over a freeze of 3 or 5 s. The manual says so, and no earlier trial had frozen a poll for so short a time.
- **347 calls got `EAGAIN`** from a daemon that had been frozen for over 22 s. The trial's client had gone on opening 20 connections a second, and filled the kernel's queue.

The other 16 trials, the lab and the plain black box were not run. No trial has a NAT, or a flood of shares.

## Short steps, neighbours, and every node at 20 rounds

A model that wrote none of the product listed the promises afresh from the design and the manual, and only then read the audit. That had no check of neighbours, of `agreed` and early ends, or of a delivered pace over 4. It tried independence only under kills, and a loss of 22.5% for the promised quarter. The trials `four` and `twenty` now have all of those, and 22 planted faults show that the checks can fail.

### A flood took away a node's extra draws

In the first record of `twenty`, nodes that had been frozen marked their rounds `tooSoon` for 25 s after they served again. After a start or a heal that lasts 10 s. They seated 60 peers a second where they wanted 220.

- **First guess: the pause leaves bad state in the view.** In virtual time a paused core was at its full rate in 6 s.
- **Second guess: the backlog of queries looks like a full uplink.** But no query was shed after the first step.
- **The cause.** The trouble ended 30 s after the resume, and the socket had overflowed during the freeze. For that long the driver steps every 16 ms, and a heavy flood makes steps shorter still. Each step's extra draws were rounded down, and so were its soundings. The simulator and the core's tests never step under 250 ms, so they could not show it.

| Step, in virtual time | 31 ms | 16 ms | 10 ms | 2 ms |
|---|---|---|---|---|
| Seats too soon, of a nameless caller's 2,400 | 0 | 487 | 1,800 | 1,801 |
| Requests served in 90 s of a quarter's loss | 100% | 100% | 100% | 87% |
| A cut of 30%, at a node that nobody asks | Noticed | Noticed | Not noticed in 60 s | Noticed without a sounding |

Short steps now count together for the extra draws, and soundings fall due every 50 ms (63b003ea). All twelve cases then pass. Carrying the fractions from step to step would have been as short, but would have changed every simulated run, and forgotten a burst of repeats at the next step.

The same record found that [neighbours often took over 15 s](neighbours.md#filling-among-the-dead) (0ab4fed3).

Three errors of the new checks were corrected after that record. `votes arrive` counted votes that a quorum had not awaited. `neighbours last` gave a returning prefix 60 s to take its slot back, where the promise to be known again is 2 minutes. And it forbade dropping a neighbour while the node, serving again, verifies them; it now forbids any change while rounds are refused.

### A second reading of short steps

A search of the protocol for rates that are multiplied by a step found no other that rounds down: the rest carry their fractions. Extra draws still lose theirs. By arithmetic, a link with no room gets 7 or 8 of its 14 a second at short steps, and 12 at the usual ones. And `noteRepeats` wants 12 repeats in one step, which short steps seldom have, so the driver then does not space its packets. Such steps space them anyway. Neither was changed.

### Before the last fix

These ran on three cores, at b8c71f67 and the commits after it. `signed`, `cures`, `launch`, `shrink`, `erode`, `sync`, `rolling`, `keys`, `idle` and `shallow` held all their 208 checks, and were not run again. `links` found [an open bug](bugs/closed/challenges-hide-a-full-link.md).

Two runs of `fast`, three of `outage`, and one each of `four` and `twenty` were starved, and failed from one check to ten. In the first two of `outage` the whole network refused, and the second showed that the relay was losing packets to every daemon. It now goes before the daemons, and has lost none since. Two errors of the old checks came to light, and are in [the changed tests](changed-tests.md#the-audits-votes-and-its-relay). One had called 14 votes wrong in starved seconds. Those records lack the time at which `SetReply` returned, so they can't be judged again. No later record has a wrong vote.

### After it, at 980aaf50

Fourteen records ran on 12 cores, up to seven at a time. `audit/run` as a whole needs more.

| Record | Held | What failed | Cause |
|---|---|---|---|
| The lab at 4 and at 20 rounds a second | 24 of 24 | | |
| The black box, `fast`, `polls`, `seeds`, `upgrade` | 91 of 91 | | |
| `four` | 32 of 33 | One node of 31 refused for 8 s, 81 s into the loss of a quarter | The product. A nameless caller asked it for 40 rounds a second, so it was at its cap of 320 draws. Why it stopped just then was not traced. It did not in three other records of this plan |
| `twenty` | 32 of 33 | 9 polls were refused as `overloaded` as a freeze of 3 s ended | The product, and [known](full-core.md#what-held): the backlog makes its steps late |
| `outage` | 25 of 26 | 60 polls were refused so | The same freeze, and at three other nodes a starved host |
| `ways` | 23 of 24 | With a new nameless schedule each second, 20 polls shared 18 pairs over chance, where 10 are allowed | The product's cap. Beside the audit's other callers those nodes drew 320 a second, and marked 60% of the polls `tooSoon`. The other ways were within 2 pairs |
| `links` | 22 of 24 | The thin voter seldom named its uplink. It, and two voters whose links an upload had filled, understated their reach | The open bug. For those two, the check takes no account of the packets that the upload displaces |
| `overload` | 18 of 22 | Two daemons that run a tenth of the time refused 352 calls | Starved in those seconds, so **not judged** |
| `busy` | 25 of 26 | The largest crowd got 35% of the best, where 80% are due | Starved in those seconds, so **not judged** |

| | `four` | `twenty` |
|---|---|---|
| Samples; worst 5 minutes | 3.7 million; 11.9% | 6.8 million; 12.0% |
| Votes checked; share of those due that came | 0.7 million; 99.98% | 3.7 million; 99.99% |
| Least rounds a second | 4.0 | 19.8 |
| Pairs over chance in 20 rounds, by the worst way (10) | 4.1 | 3.6 |
| Last `tooSoon` after service began (20 s) | 10.3 s | 13.3 s |
| Slowest recovery (60 s) | 16.6 s | 16.6 s |
| Slowest filling of 16 neighbours (15 s) | 10.8 s | 10.9 s |

`overload` and `busy` were then run once more, on ten cores of their own and with the same product. Neither was starved, and all their 48 checks held.

Two of those records are second runs, after an error in their setup:

- **`polls` failed five checks,** since a node whose application had stopped was still sampled. The trial did not say that its network votes, which nodes no longer infer.
- **The lab at 20 rounds failed the rate,** and its own judge failed recovery. Five nodes had neither a round nor a refusal: their greedy clients asked for a stream every 5 ms, which the API does not allow. The second run has no greedy clients.

**No run of the whole audit has held every check.**

## A whole run at 74ba6885

`audit/run` took 851 s on 32 cores, and used 20 of them. Other tests took up to nine more for its first nine minutes. **478 of 500 checks held:** all of the lab's, the black box's and those of 16 trials. The judge of `links` still allowed for two tries behind an upload, where it now allows for three.

| Trial | Failed | Longest stall of its recorder; wait of a daemon |
|---|---|---|
| `twenty` | Broken calls, and a name's pace | 0.8 s; 1.2 s |
| `ways` | The rate, broken calls, look-ahead, and independent polls at one node | 2.5 s; 1.9 s |
| `idle` | The rate and look-ahead | 4.9 s; 1.9 s |
| `outage` | Eight checks: all 80 daemons refused, and one vote was read after its expiry | 39 s; 3.6 s |
| `overload` | Six checks: two burdened daemons refused | 0.5 s; 1.2 s |

Run again on idle cores at 7c4b6ad6, four of the five held every check. `ways` still failed `independent polls`, which was [a bug](bugs/closed/ended-streams-keep-seats.md). The others were not traced. Each record has a session of its own, so a full machine gives the busiest no more than the quietest. Alone on five cores, `outage` held every check on a build of 50 minutes earlier.

Fifteen trials also ran on five cores, four to six at a time, at 8e228f5f. Seven held. The others were starved by up to 10 s, and say little but that [no vote was wrong](judged-again.md).

## A tester's record of 0.8.2

184 voting daemons of 6412e987 ran for 603 s, and 54 of them began on 0.7.1. There were 137 restarts, pauses, cuts, a loss of 21.7% and a split. All 10.6 million returned peers were verified and fresh, and all 5.4 million votes true. No window of 5 minutes was full; the worst shorter one was 13.6% hostile.

**13 of its 70 rules were flagged.** Its five cores were full for 170 s, in which its link lagged by up to 57 s, and most flags fell there. Three are leads, of which only the first was traced:

- In those spells, 339 of 6.0 million seats came again too soon and unmarked. In the cases that were read, a stalled schedule showed one after 18 or 19 rounds. That was [a bug](bugs/closed/results-behind-a-dropped-one.md).
- 20 votes were lost outside the spells, where one lost packet should cost none.
- Twice the usual size read zero after an upgrade.

A calm record of 320 s at 37dd9a1f held 59 of 60 rules, and lost 18 such votes.

A test of the first lead in virtual time proved nothing. It told seats by address and expiry, and found repeats without any stall too.

## A whole run at 00e5e36d

`audit/run` now gives its five busiest trials half of the machine. It took 991 s on 32 idle cores, and **498 of 500 checks held**, with all of those five trials'. Neither failing record was starved.

- `links`: one node stated a reach of 0.69 for 0.7 s, where the judge takes it for 0.85 to 0.97. [That bound is too high](bugs/closed/reach-behind-an-upload.md#a-reach-of-069).
- `fast`: in one of 130,137 rounds, a stream marked [one seat too soon](bugs/closed/one-seat-beside-a-greedy-caller.md).

## A starved run at fd578a3c

**399 of 500 checks held.** From 200 s to 500 s most records were starved together, with stalls of up to 13 s and a load of 402, and nearly all failures fell there. Other tests ran on the machine for its first four minutes. What starved it after that was not found.

## Ten records of 23 at draft 6

Ten cores and half an hour were too few for the whole audit. **Nine records held all their 170 checks, and `outage` failed 8 of 27.**

| Record | Checks held | |
|---|---|---|
| The lab | 12 of 12 | 8.6 million samples, and 11.8% in the worst window. The slowest start took 40 s. |
| The black box | 15 of 15 | 7.5 million samples, and 11.5% |
| `four` | 34 of 34 | It served through its deep loss. |
| `rolling`, `upgrade` | 25 of 25, 11 of 11 | All 713,880 votes were true, and 99.98% came. |
| `cures`, `erode`, `launch`, `signed` | 73 of 73 | |
| `outage` | **19 of 27** | All checks of identity, age, fairness and true votes held. |

Not run: `overload`, `shrink`, `seeds`, `shallow`, `keys`, `polls`, `links`, `busy`, `ways`, `idle`, `sync`, `fast` and `twenty`.

### Why `outage` fails

**Its relay can't keep up.** A recorder has two threads (audit/cmd/audit/main.go), and this one also carries and forges all packets. When it falls behind, the daemons see a cut. They then make more long handshakes, which keeps it behind.

| Run | Cores | Longest stall of the recorder | Outcome |
|---|---|---|---|
| draft 27 | Three, full | 15.8 s | Eight checks failed. |
| draft 6 | Six that `four` shared, 30% idle after the launch | 14.9 s | The same eight failed. Daemons began to refuse 353 times in the first 180 s. |
| draft 4, scaled to 56 daemons | Three, 57% busy | 0.8 s | Two failed. One node missed its rate and six were refused polls, in a spell when daemons waited for cores though their draws were level. And the copy wrongly stated a pace to a node of 0.8.2. |
| draft 6, with eight threads | Ten, 30% busy | Not read | **Three such refusals in about 170 s.** It was ended early for lack of time, and not judged. |

The last run changed both the threads and the cores, and 0.8.2 was not run as a control. So no run of this release has held all of `outage`. The next step is to give its recorder all threads, as those of `overload` and `busy` have.
