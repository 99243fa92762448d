# A node that waits seconds for its core can take that for a cut

Fixed (K52) in virtual time, [but for one theft in 25](#the-rest) that begins just as a loss of the link ends. Real daemons can still say `cut_off` [after a theft of 90%](../../limits-of-a-core.md#theft). Found by staging on one machine the theft that [slowed nodes on 500 hosts](../../full-size-on-hosts.md#who-was-slow).

## How it showed

A script (`journal/finds/stolen-core.py` at eae55c50) puts 120 of the lab's 200 nodes, in 4 of 93 prefixes, on a core that they keep 32% busy. Their peers and clients have another. Spinning processes then take most of that core. Each release ran once.

| Stolen | The same, of a core 45% busy | Rounds that a node lost: 7507e34d; 9a9f63f6 | Nodes of 120 that refused afterwards |
|---|---|---|---|
| 99% for 1 s | 99% | 0; 0 | 0; 0 |
| 93% for 3 s | 90% | 3; 3 | 0; 0 |
| 74% for 10 s | 63% | 7; 4 | 0; 0 |
| 84% for 10 s | 78% | 27; 31 | 10; 19 |
| 91% for 10 s | 87% | 45; 41 | 49; 40 |

- **The first three rows show no fault.** In the third the nodes lacked a fifth of their CPU, lost a tenth or a fifth of their rounds, and gave every round from the next second on. That is the depth of the theft on the two sound hosts.
- **In the last two, nodes stay down after the theft.** They stop about when it ends, and refuse for some 8 s.
- They also work more. Fifteen seconds after the fourth theft they made a quarter more handshakes than usual, which fits [the claim for missed rounds](../open/k60-misses-double-draws.md). The core was as busy as usual within 10 s.

## Cause

A step draws and dates its challenges, and then sends them. If the node waits 4 s for its core in between, they have lapsed before they leave. The gate counts them as silent, and a step's worth disproves the floor. [The fix of short pauses](short-pause-cuts-off.md) had left this case.

Thirteen of the 19 nodes said `cut_off`, and each had read nothing for 3.6 to 5.9 s. The other six said `catching_up`, as a node does whose step has taken over 8 s. In the model, stalls of up to 7 s between steps stop nobody, and cost at most 70 challenges.

## What failed

e618df90 had the driver say when a step took over 3 s to send. The node then gave up that step's draws before it read any answer, took them out of the gate's count, and drew anew. It did so once in a tenure at most, since the gate is blind meanwhile.

| Nodes of 120 that refused after | 93% for 5 s | 85% for 6 s | For 7 s | For 10 s |
|---|---|---|---|---|
| Without it | 11 | 5 | 7 | 3, and 19 above |
| With it | 6 | 2 | 3 | 7 |

In the model no node of 12 stops for one such stall. But a real theft holds up several steps in a row, and two runs of one build differ by more than the gain. That did not seem worth an exception in the gate, so it was taken out.

Theft by SIGSTOP and SIGCONT misleads. With 80% taken so for 10 s, some nodes never ran at all. And with a whole network of 80 on the stolen core, its peers are late too: 51 nodes of 7507e34d then refused, and about 60 of 9a9f63f6. Half of that core for 10 s cost neither release a round.

## What ended most of it

The first attempt had found one of three causes. We logged each step of the nodes that said `cut_off`.

| A stall | Rule | Thefts of 40 taken for a cut in virtual time, without that rule |
|---|---|---|
| Between a step and its sending | The step's draws are given up: none is counted, and none gives a seat. That needs no limit, since a node that is always late seats nobody and stops. | 5 |
| While spacing holds some of its packets back | The same | 3, with a loss before half of them |
| Between the last read and the step | The step waits for another read. It took the answers in the socket for lost. | 3 |

These are the script's 120 nodes, under a thief that takes a set share, on an overloaded machine. Each cell has the nodes that said `cut_off`, one run each.

| Stolen for 10 s | 0.8.2 | The first rule | And the third | All three |
|---|---|---|---|---|
| 80% | 2 | 2 | 0, 1 | 0, 0 |
| 89 or 90% | 23 | 8 | 3, 9, 8 | 1, 0, 1 |

**A node that finishes no step for 8 s still proves its reach again,** and says `catching_up`: 0 to 2 of the 120 at 80%, and 20 to 30 at 90%. Where the lab's clients share the core it is nearly all of them, and their starts then fill it for over 20 s. With 12 s in place of 8, 4 refused for 52. But `TestPausedNodeProvesItsReachAgain` demands a refusal after 10 s, so the limit stays.

## What was left

A stall also keeps lost challenges from being repeated in time. Without a loss, 1 theft of 900 is taken for a cut in virtual time, which was not traced. It was 2 of 300 until a step also waited for the held packets of the last; the daemons above ran without that. After a second without a link, 16 of 200 were, if the theft began a second later, 5 after two seconds, and 2 after three (7 without the rule for held packets). A stall could give up all open draws, but that costs 4 s of seats at every stall. We did not show that the daemons' rest has this cause.

## The rest

We printed the meter's ticks at each such stop. The gate had stopped on one step's draws, of which the loss had left 1 of 15 answered, or 8 of 30, and the stall had kept the repeats back.

So a step that comes over 4 s after the last now gives up each open tick that has had under half of the answers that are needed. Those draws are not counted and give no seat, even if a round has seated one meanwhile. A loss of 50% still shows at once. A deeper one shows at the first step that is in time, and a node that has none runs out of seats.

| Thefts of 10 s taken for a cut, in virtual time | No loss | Just after a second without a link | A second later | One stall of 4 to 6 s, just after |
|---|---|---|---|---|
| Before, with the new gate | 0 of 600 | 48 of 200 | 11 of 200 | 30 of 30 |
| Giving up the ticks with no answer at all, after 2 s | 0 of 600 | 3 of 100 | 0 of 100 | 5 of 30 |
| The same after 1.5 s | 0 of 600 | 12 of 200 | 1 of 200 | |
| Under half, after 2 s (ee384b5d) | 0 of 200 | 1 of 400 | 0 of 200 | 0 of 720, on 24 seeds |
| **Under half, after 4 s** | 0 of 100 | 8 of 200 | 2 of 100 | 0 of 240, on 8 seeds |

Waits of 2 s are usual on a full host, where the rule may have [put off the notice of a cut](../../limits-of-a-core.md#a-cut-is-noticed-late). A needless stop is the lesser harm, so 4 s was shipped.

**A wrong guess:** that any tick which falls short could be given up, since it then seats nobody. The ticks that stay would be the lucky ones, and the attackers' share of a tick's winners does not depend on its luck. So the gate would see a whole network while it seated a biased view. At half of the mark, a tick of 15 draws is given up once in a hundred at a reach of 65%.

The review also found that a sounding's late answer could enter a tick that had been given up, as an answer without a try. It no longer counts.

A node that finishes no step for 8 s still proves its reach again.

## Tests

`TestATheftOfTheCoreIsNotTakenForACut`, `TestAStallThatKeepsLostChallengesFromBeingRepeatedIsNotTakenForACut`, `TestStallsAreNotTakenForACut` and `TestANodeWhoseChallengesAllLeaveLateSeatsNobodyAndStops`.
