# Among few prefixes with several nodes each, rounds repeated nodes

Fixed for a client that keeps to one size of round; [the rest](mixed-sizes-repeat-nodes.md) was fixed later. Found by a tester of the fix for [k9-small-network](k9-small-network.md), which brought it in.

## How it showed

A client took 20 peers four times a second from a daemon, for 90 or 120 s. The table says how many more nodes the pairs among 20 rounds shared than rounds 30 s apart. The manual allows 2%. One such run can be off by a few points.

| Prefixes, and nodes in each | Peers | Last release | With the bug | Now |
|---|---|---|---|---|
| 60, 4 | stand-ins | 1.7 to 8.2% | 11.4 to 13.0% | -0.3 to 2.3% |
| 120, 4 | stand-ins | 2.0 to 4.7% | 13.7 to 14.4% | -1.8 to -1.3% |
| 36, 3 | daemons | 2.9% | 6.0% | 0.5% |

## Cause

A seat that is dealt twice within 20 rounds repeats its node, where a fresh draw would repeat only its prefix. Two rules did that. A round was filled up with a random seat, out of turn. And a seat whose prefix the round already had lost its turn, so a client was through the view too soon. That fix had been measured by prefixes only.

## Fix

Under 100 prefixes ([at first 840](mixed-sizes-repeat-nodes.md)) a round no longer goes by the line of turns. It picks among the prefixes that have a rested seat (`view/small.go`), so no turn is lost and no seat comes early. That alone leaves an excess of 3 to 4%, since prefixes with many seats are left over for the next rounds. So a prefix's chance falls with its resting seats. Whether a pick is on standby goes by the seats alone. A client that mixes sizes [stays with the line](picks-tilt-small-rounds.md).

The excess by nodes, in a model of the dealing alone, with four nodes in each prefix:

| Prefixes | 24 | 36 | 60 | 120 | 400 |
|---|---|---|---|---|---|
| The last release's rule, which a full undo brings back | 2.0% | 2.7% | 3.4% | 3.7% | 3.6% |
| That rule, with a seat put off by up to a whole view | 3.8% | 2.5% | 2.5% | 3.0% | 2.1% |
| Lost turns, and no filling up | 8.5% | 7.8% | 2.5% | 2.4% | 1.5% |
| Any rested seat | 1.9% | 3.5% | 3.8% | 4.0% | 3.9% |
| Any prefix with a rested seat | 1.2% | 2.0% | 2.5% | 3.0% | 2.9% |
| **Weighted by rested and resting seats** (the real code) | 1.1% | 0.9% | 0.7% | 0.9% | 1.3% |

A full undo would also give attackers 17% of small rounds again. The other rows were only modelled.

## Cost

Two fitted numbers, and a sort of the seated prefixes for each round. Slower clients and smaller rounds can share up to about 5% *fewer* nodes than chance, which does a quorum no harm.

## What did not work

- Counting all resting seats alike. Among 32 prefixes, neighbouring rounds shared 2.9% more prefixes than chance, which a tester's checker flagged. Now a seat counts up to double while its deal is recent. In the model they share 2.0% more, and those up to three apart 1.4%.
- Taking the filled prefix's seat whose turn is soonest gave 8.3% and 5.0%, and small rounds were 15.6% hostile among peers on standby.
- Giving every prefix with a rested seat the same chance suits rounds of 20. But single samples then repeated up to a third less than chance.

## Tests

`TestRoundsOfASmallNetworkShareAsManyNodesAsIndependentOnes`, in which the old code had up to 68%, `TestNeighbouringRoundsOfASmallNetworkShareAsManyPrefixesAsIndependentOnes`, and `TestPickingPrefixesFavoursNoMixOfFlags`.
