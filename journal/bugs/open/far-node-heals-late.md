# On a slow link, a heal into a loss can take over a minute

Open, for one node in ten where it was every other. Found by a tester of the gate.

## How it shows

Twenty daemons on round trips of 600 ms are split off with 12% of 12,000 prefixes, for 130 s. Meanwhile the other side is replaced by nodes in other prefixes, and 24% of the network stays lost.

## Cause

Over half of the memory is dead at the heal. A proof of the line then takes nearly four times the tries, and the node's budget runs out. It set its memory aside only if under a quarter answered.

## What is mended

A node that seeks a start under its floor now starts afresh if its line is under 55% of its memory.

| Seconds from the heal | Median | Slowest | Over 60 |
|---|---|---|---|
| The tester's daemons, 0.9.2 | 59 | Three did not serve in 120 | 10 of 20 |
| With the rule's first form | 45 | 70 | 2 of 20 |
| Now | 45 | 81 | 1 of 20 |
| The model, before | 104 | Two did not serve in 180 | 15 of 15 |
| The model, now | 52 | 65 | 3 of 15 |

The first two runs of daemons shared their cores with tests. In the model, attackers got about 13% of the first 10 s with the first form, of 13.2% due.

## What failed

The first form went by the share of the draws that answer. That lags behind the return of a link, so a node started afresh after its link had been down in a loss. `TestSlowLinkInALossIsNotTakenForAFullOne` then failed on 14 of 30 seeds, and now on none.

## What is left

The node learns the new side before it knows that it is diluted, learns it again, and then proves its line. To start afresh as soon as the memory has grown would save the first of those. That was not tried.

## Tests

`TestMostFarNodesServeWithinAMinuteOfALongSplitThatEndsInALoss`. `TestSomeFarNodesTakeOverAMinuteAfterALongSplitThatEndsInALoss` is expected to fail.
