# In a small network, a client that mixes sizes of rounds meets nodes again too soon

Fixed by [one way of dealing](../../dealing-by-demand.md): with 20 nodes in each of 24 to 60 prefixes, the excess is now under 1%. The rest of this file is about the earlier dealing. The bug was what the fix for [picks-tilt-small-rounds](picks-tilt-small-rounds.md) left of [fill-repeats-nodes](fill-repeats-nodes.md).

## How it shows

A modelled client takes a single sample between its rounds of 20, at 80 samples a second. The table says how many more nodes the pairs among 20 of those rounds share than chance. The manual allows 2%. Luck moves a figure by half a point, and by a point or two among 400 prefixes or with 20 nodes in each.

| Prefixes | 24 | 36 | 60 | 120 | 400 |
|---|---|---|---|---|---|
| Four nodes each, before | 8.0% | 7.4% | 3.9% | 5.6% | 9.5% |
| Now | 1.3% | 2.3% | 2.6% | 0.8% | 0.6% |
| 20 nodes each, now | 5.6% | 8.5% | 11% | | |

Without the second rule below, 24 and 36 prefixes of 20 nodes gave 52% and 44%.

## Cause

Such a client goes by the line of turns, in which a seat whose prefix the round already has loses its turn. So it is through the view in under 20 rounds.

## What was mended

- Under 840 prefixes, the seats that have rested for 20 rounds go first in the line. There are enough of those from about 60 prefixes on. So picking is now only for under 100.
- Under 100, a prefix's turn goes to whichever of its seats has been in no round for longest (`passTurns`).

Neither lets a holder move its prefix's turns, so nothing is left over for small rounds.

## What is left, and what failed

By chance a prefix gets more turns than it has seats, and must then repeat a node. Picking avoids that, but favours attackers in a round of another size. An application can give each size a client or stream of its own.

These were modelled among 30 prefixes of 20 nodes, for rounds of one size, where picking gives under 1%:

| Rule | Excess |
|---|---|
| The two rules above for every client, and no picking, which is 100 lines less | 5.7% |
| And the seat first that would otherwise end with a sample unused | 4.2% |
| And passing over a prefix with no rested seat, once for each lost turn | 2.6%, but 6.5% among 60 |

The first rule was also tried in large networks. It failed `TestRoundIsNoCopyOfAnEarlierOne`.

On daemons in 32 prefixes, a tester's checker compares near rounds with far ones, in bands of five distances. All kinds of caller were within 2% for neighbouring rounds. But two kinds of Go stream shared 2.6% and 3.8% more prefixes at 11 to 15 rounds apart. That is where the line comes round, so they had probably carried on from a stream of another size. It was not traced.

## Cost

Among 100 to 300 prefixes, rounds exactly 20 apart share more than picking gave them: 9.7 peers for 7.3 among 110, and 6.2 for 5.4 among 300. A client's history takes 7 KB, not 5.

## Tests

`TestRoundsOfMixedSizesShareAsManyNodesAsIndependentOnes` and `TestLostTurnsBringNoSeatBackWithinTwentyRounds`.
