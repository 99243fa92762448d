# Among 12,000 prefixes, service returns slowly after a split that ends at 72%

Open, though [most of it is mended](#recalling-the-dropped). The limit is 45 s. In the simulator [21% of the nodes served after 50 s](../../judging-deep-losses.md#losses-once-the-gate-was-one-test), a regression since fe5d76aa, and now 86% do among 10,000 prefixes. `TestSomeOf12000RefuseForOver45SecondsAfterASplitEndsAt76Percent` shows it in the core's model. A halt now [keeps the memory](../../halts-keep-the-memory.md), which took the median there from 21 s to 16, and left the tail.

## Figures

These are seconds until one real core serves, as median (slowest) and how many of 21 took over 45, on b309c9e7. The model has no churn, so 28.8% stands for 28% with it. A run ends at 180 s.

| After half were lost for 2 minutes | 28% lost | 28.8% |
|---|---|---|
| fe5d76aa | 22 (33), 0 | 32 (150), 5 |
| Now | 32 (77), **5** | **84** (180), **19** |
| Now, with a proof about as weak as fe5d76aa's | 17 (42), 0 | 42 (96), 9 |
| Now, with the forgotten live prefixes put back at the return | 20 (36), 0 | 21 (43), 0 |

| After 25% for 40 s, the whole loss for 25 s, and 64% for 20 s | 28% lost | 28.8% |
|---|---|---|
| fe5d76aa | 25 (34), 0 | 33 (176), 7 |
| Now | 16 (37), 0 | **57** (136), **12** |

## The cause

**In a cut a node forgets live prefixes, and then has too few to prove its line.** Its draws drop the hosts that do not answer. That cost 1.3 points in the long cut and 1.0 in the short one, in both versions. So with 71.2% back it remembered 69.9%, and its line is 70.6%. Lists brought about 0.02 points a second back.

**The former proof hid that.** It ruled out only 66%, so a short and lucky run sufficed, which is also how it [gave a wrong answer](../../one-test.md#the-problem). A proof that rules out 68% takes thousands of tries, and those count the memory truly.

The rest follows, as traces of eight nodes showed:

- **The budget** goes on soundings while the memory is under the line. Two of the four after the long cut had spent it within 40 s, and then made 50 tries a second for 300.
- **Those early tries** lie under the line, and dilute a run until they are a minute old.
- No node choked, called its soundings off or owed answers. The simulator was not traced, so false chokes may still have had a part there.

At 28% fe5d76aa also learned faster: 0.9 points in 22 s, for 0.5 in 32. That was not traced.

## The least time

A run must be as rare at 68% as one in 10⁹ tries, and lie a standard error over the line. From a whole memory, and in laps, that takes about 2,600 tries at 72%, and 3,800 at 71.2%. A try costs 1.6 packets, so 200 a second need 21 and 30 s. About 9 s pass before a node has hope, which makes **30 and 39 s.** So the limit can be met, but only by a node that has forgotten next to nothing.

The budget holds a node to 200 only over minutes. During these returns the median node sent 200 to 330 packets a second, which is how a whole memory took 21 s.

## Repeating this

```sh
go test ./internal/node/protocol/core -v -sweep.seed 61001 -run LapsTimes -laps 21 -laps.sizes 12000 -laps.depths 28,28.8 -laps.kinds from50
```

The weak proof rules out 15/16 of the line, once in 10⁸ tries. The simulation was not repeated.

## Recalling the dropped

The figures above are from before this. A node now keeps the last hosts of the latest 1,024 prefixes that its draws have dropped. Once it has hope of a start under its floor, it pings each once, at 100 a second. The proof is unchanged. These are of 31 nodes on the fresh seed 95001:

| After half were lost for 2 minutes | 28% lost | 28.8% |
|---|---|---|
| 12,000, before | 31 (69), 6 | 76 (172), 25 |
| 12,000 | 22 (57), **2** | 28 (92), **4** |
| 2,000, before | 18 (64), 2 | 26 (90), 12 |
| 2,000 | 16 (**81**), 2 | 19 (59), 1 |

None of 120 nodes started in 3 minutes at 67.95%. The tail is still open, and was not traced. The pings are not in the budget: the busiest minute among 12,000 rose from 306 packets a second to 351.

## A second reading, and why it stays

**In the simulator** the scenario of the 21% ran on its seed, but among 10,000 prefixes, to fit in 16 GiB. So the rows differ in size too. These are the percent of all rounds served, in the 5 s up to so long after the split's end:

| | 25 s | 30 | 35 | 40 | 45 | 50 |
|---|---|---|---|---|---|---|
| 12,000, before (57e43cc9) | 2 | 4 | 6 | 9 | 15 | 21 |
| 10,000, with the recall (draft 27) | 38 | 53 | 65 | 74 | **81** | 86 |

The limit asks for 90 from 45 s on, so it is still missed. Attackers got 13.9% in each of those spans, which is their due.

**On real daemons** a tester had eight among 12,000 stand-ins, with churn and a flood. After half were cut for 2 minutes and 28% stayed lost, they served after 22 to 54 s, with a median of 35. Beside them 0.9.1 had a median of 57, and one did not serve in 100 s. In the lab, 110 daemons with 26% lost served 88% of the rounds 30 s after a split, and 95% after 35 (draft 10, seed 7301).

**It could be aimed at a third party.** Liars name a host, a draw drops it, and they name it again. Each drop was kept, for as long as it took, and all were pinged within 10 s of the next hope, by all nodes together. That could come to 2,048 pings from each. A prefix now has one entry, and gets two. `TestLiarsCannotSaveUpPingsForAThirdParty` shows it.

These are 21 modelled nodes among 12,000 at 28.8% lost, on seed 132001:

| | Median (slowest) | Over 45 s | Packets a second, in the first minute | Attackers in the first 10 s served, of 14.0% due (± 0.5) |
|---|---|---|---|---|
| No recall | 74 (176) | 17 | 268 | 13.6% |
| The recall | 26 (87) | 5 | 304 | 13.5% |
| **With one entry for a prefix** | 27 (81) | 6 | 305 | 13.7% |
| And a ping even if the prefix has another host by then | 28 (80) | 5 | 305 | 14.0% |

None of 180 nodes started in 3 minutes at 67.95%, among 300, 2,000 and 12,000 prefixes (seed 144001).

**Its cost** is in packets a second, in the minute after a split of 2 minutes, as the mean of six nodes without and with it:

| Lost afterwards | 300 prefixes | 2,000 | 12,000 |
|---|---|---|---|
| None, a usual heal | 36, 35 | 40, 40 | 39, 39 |
| 15% | 58, 58 | 83, 83 | 96, 94 |
| 31%, halted | 149, 154 | 128, 159 | 121, **244** |
| 33% | 92, 90 | 104, 100 | 105, 108 |
| Half | 54, 56 | 67, 67 | 80, 82 |

So it costs only a node that is halted just under its line. A whole memory gives that node hope for longer, and three quarters of the rise are not pings.
