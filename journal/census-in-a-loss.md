# The census is of the present, and takes every figure from one run of draws

## Problem

After all the nodes of one block were killed, the census showed that block's share rising, and later no holders at all. To see why, 24 daemons ran on loopback,
10 more joined in one block a minute later, and those were killed after 50 s, which halted the rest. One node then saw 23 live prefixes.

| Seconds after the kill | Before: the block's prefixes and share | Before: live | Now: the block | Now: live |
|---|---|---|---|---|
| 0 | 10, 13% (truly 30%) | 33 | 10, 29% | 33 |
| 20 | 7, 13% | 26 ± 0 | gone | 23 |
| 180 | 7, 13% | 25 ± 0 | gone | 23 |
| 240 | 7, 21% | 24 ± 1 | gone | 23 |
| 320 | no holders at all | 24 ± 1 | gone | 23 |

The census multiplied two measurements of different times: shares from 5 minutes of draws, and a count from the gate's last few seconds. It also heard of draws only while
the node served. So in a halt the shares froze. The block had come late, so its share rose as the older draws expired, until none were left.

## Options

| | Why not |
|---|---|
| Record draws while refusing, and nothing else | The dead block would fade over 5 minutes, scaled by a count that had already dropped. |
| Always look back one minute | It costs every steady report over half its precision, and is still wrong for that minute. |
| Start afresh when the node refuses | A loss of 9% halts nobody. |
| Drop a prefix's draws when it misses one | Among 12,000 prefixes, most are not drawn again in 5 minutes. It is what the exact count of a small network now does. |
| **Record misses too, and use the draws since the count last changed** | It was chosen. The first three were rejected by reasoning, and not built. |

A draw weighs the size of the memory if it is answered, and zero if not, so the mean of any run is the live count. The report fits one step to that series, and keeps what follows it
if the step is over 2% and four standard errors more. That keeps no state, and serves for a launch, a heal and an arrival as well. The census no longer uses the gate's estimate, or a guess at its error.

## What was wrong at first

**Draws were dated by their outcome.** A miss is known 3.5 s after an answer would have been, and I guessed that the two ends of a run would cancel. They do not when the pace changes,
as it does at a halt: real daemons showed 17 ± 2 for 23. Draws are now dated by their start, and the last 6 s are left out. With 800 simulated nodes, ghosts, and 455 prefixes left of 711:

| Seconds after the loss | Dated by outcome (seed 1): bias, and intervals that cover the truth | Dated by start (seed 2) | Its RMS error | That of `status` |
|---|---|---|---|---|
| 15 | −28, 79% | −17, 89% | 30 | 14 |
| 30 | −13, 86% | −9, 94% | 17 | 13 |
| 60 | −7, 90% | −4, 96% | 10 | 13 |
| 190 | −2, 94% | −2, 97% | 6 | 13 |

The second also adds 1% to each error, for drift that is too small to be seen as a step. A low bias remains in the first half minute. My guess, not tested, is that the fitted step prefers to begin on a row of misses.
The gate's estimate is the better one for that time, and the advice is to wait. In the same run, 80 s after the launch and before the loss, the count was 0.9% low and 74% of the intervals covered the truth; the gate's was 0.7% low.

**Two healthy nodes seemed to miss one of each other's prefixes,** since no node draws itself. Among nine nodes that is 12%, and would have been called a split. Only the run on real daemons showed it.

## A loss or a split

Both sides of an even split count the same, so a comparison needs the prefixes themselves. A node that has made d draws among L prefixes has drawn each with the chance 1 − exp(−d/L).
It should have drawn that share of another node's list, and the shortfall is what it does not reach. Capped ASes are left out, since each node divides those by its own secret.

## The price

A draw now keeps its whole host, and misses are kept too, so the recorder grew from under 200 KiB to about 450. Attackers who keep leaving and returning can keep the run short. That widens the errors, raises the bar for
`largeHolder` and keeps the advice at "ask again", but moves no estimate beyond their share.
