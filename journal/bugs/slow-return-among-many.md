# Among 12,000 prefixes, service returns slowly after a split that ends at 72%

Open, and a regression since fe5d76aa. The limit is 45 s. In the simulator [21% of the nodes served after 50 s](../judging-deep-losses.md#losses-once-the-gate-was-one-test). `TestMostOf12000RefuseForOver45SecondsAfterASplitEndsAt72Percent` shows it in the core's model.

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

**The former proof hid that.** It ruled out only 66%, so a short and lucky run sufficed, which is also how it [gave a wrong answer](../one-test.md#the-problem). A proof that rules out 68% takes thousands of tries, and those count the memory truly.

The rest follows, as traces of eight nodes showed:

- **The budget** goes on soundings while the memory is under the line. Two of the four after the long cut had spent it within 40 s, and then made 50 tries a second for 300.
- **Those early tries** lie under the line, and dilute a run until they are a minute old.
- No node choked, called its soundings off or owed answers. The simulator was not traced, so false chokes may still have had a part there.

At 28% fe5d76aa also learned faster: 0.9 points in 22 s, for 0.5 in 32. That was not traced.

## The least time

A run must be as rare at 68% as one in 10⁹ tries, and lie a standard error over the line. From a whole memory, and in laps, that takes about 2,600 tries at 72%, and 3,800 at 71.2%. A try costs 1.6 packets, so 200 a second need 21 and 30 s. About 9 s pass before a node has hope, which makes **30 and 39 s.** So the limit can be met, but only by a node that has forgotten next to nothing.

The budget holds a node to 200 only over minutes. During these returns the median node sent 200 to 330 packets a second, which is how a whole memory took 21 s.

## A mend that has not landed

In cd836136 a node with hope pings the prefixes that it has dropped. On fresh seeds the model's median is then 22 s for 31 at 28%, and 28 s for 76 at 28.8%. None of 120 nodes started at 67.95%. But the slowest still took 92 s, and the busiest minute had 351 packets a second for 306. It has not run in the simulator or on daemons.

## Repeating this

```sh
go test ./internal/protocol/core -v -sweep.seed 61001 -run LapsTimes -laps 21 -laps.sizes 12000 -laps.depths 28,28.8 -laps.kinds from50
```

The weak proof rules out 15/16 of the line, once in 10⁸ tries. The simulation was not repeated.
