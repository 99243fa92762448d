# When a node refuses

## Problem

Attackers reach both sides of a split, so a node that reaches a share r of its prefixes serves about 10% / r hostile. It must notice within about 15 s. But 50,000 nodes test every
second, and a false alarm is an outage.

## Noticing

Seconds until refusal in an even split:

| Rule | Median | Slowest | Nodes |
|---|---|---|---|
| Draws only, four standard errors (`06497ef`) | 13 | 30 | 1,000 |
| Draws only, a bar that falls as tries add up (`ba376ea`) | 10.1 | 22.3 | 1,500 |
| The same, and 150 polls a second when in doubt (`902ac15`) | 9.2 | 12.8 | 10,000 |

An even split leaves 55% in reach against a threshold of 67%, and draws alone bring 30 tries a second. No choice of bar fixes that. The census runs once a minute at most,
so that it adds little to a network that is silent because it is overloaded.

On real hosts that census was the largest burst after the cold start. Telling 55% from 67% at 50,000 nodes takes some 800 tries, and there are 15 s to make them in, so it now polls 50 a second (`462f4af`).
The nodes that had refused late were not slow to count. They had finished catching up just as the split began, and served on a verdict from before it. The draws that fill a view must now bear the verdict out.

Other faults came from treating noise lightly:

- Draws that were abandoned when all slots were reseeded counted as silent (`813ca39`).
- Forged answers to a census could raise "usual" above the network's size. Polls no longer teach it.
- "Usual" is slow to fall, so one lucky first estimate set it 14% too high for minutes. It now rises only to what the tries prove.
- The way back in was easier than the way out, and one node in 3,000 resumed inside a split. Both now use the same kind of bar (`e6641c4`).

## The threshold

One-minute splits, tenfold flood, seed 101; 10,000 nodes at two thirds and 5,000 at the others. Each cell is the larger side: the share that refused, and the hostile share that it served.

| Prefixes hidden | `min-reach` 0.5 | **2/3** | 0.8 |
|---|---|---|---|
| 10% | | 0, 11.0% | |
| 20% | 0, 12.1% | 0, 12.1% | 2.5%, 12.1% |
| 30% | about 0, 13.3% | 0.2%, 13.4% | nearly all, 11.3% |
| 50% | 93% within 37 s, 13.1% | nearly all within 13 s, 12.0% | nearly all within 13 s, 11.3% |

At 0.5 both halves of an even split sit on the threshold, and some serve throughout. At 0.8 the loss of a fifth already costs availability, and a loss of 30% stops everyone, though it would
have been served at 13.4%. Two thirds stays. A split of 37% is the worst case for it: nodes take 13 s at the median and some never refuse within the minute, serving 13.6%.

At 50,000 nodes (`423db8a`) the 30% split made 1.9% of the larger side refuse, most of them after 45 s, against 0.2% above. That is about the share of nodes on poor links, whose polls are now sent twice instead of
four times; we did not confirm it. The slowest refusal in an even split fell from 20.7 s to 16.9.

The logs of four such nodes did not confirm it. Only one had a poor link. All four estimated 68 to 73% in reach, sinking with churn, against a threshold of 68%, and were unlucky once in 50 tests.
A wider margin would slow the refusal in an even split, which has little time to spare, so it stays.

## A slow link is not a cut

With round trips of over 2 s, only a challenge's first try could be answered within its 3.5 s, so one lost packet cost an honest peer its slot. In `gauntlet` at 3,000 nodes, one node with a poor link, made slower still, refused for 15 s.
While most replies are late, a challenge now stays open 2 s longer and sends nothing more. In the one-node model, at 2.25 s and 20% loss each way, a node served 10% of the time before, and always after.

## Left

The estimate counts prefixes that answer, so it can't tell a cut from the node's own overflowing socket. Both end in `cut_off`, which is safe. [overload.md](../overload.md) keeps the replies out of that socket.

After an hour's split at 3,000 nodes, the slowest heal went from 30 s to 37 between `753f3ec` and `da5d72b`, one run each; the jury is the likely cause. The older run also broke fairness: one node served 45% hostile for 5 s after the heal.
The newer one held by chance; [catching-up.md](catching-up.md#a-newcomer-just-before-a-split) has the likely cause, found at 50,000 nodes, and its fix.
