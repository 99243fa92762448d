# Evenness inside a prefix

## Problem

A prefix gets 83 seatings a second at 50,000 nodes, whatever its crowd. Chance alone would leave 2% of a crowd of 2,500 unseen for 2 minutes. And an honest node in a hostile /16 is one of
256 /24s, of which 255 call everybody all the time.

## Each mechanism against its absence

`PEERSAMPLE_WITHOUT=NAME` at `0eec70d` leaves one out. 10,000 nodes for 6 minutes, seed 101: a crowd of 1,350 (as tight as 2,500 of 50,000), 32 neighbours of fakes, ghosts, poison and a tenfold flood.

| Left out | Mean hostile | Starved | Unluckiest hundredth, of its due | Neighbours, of their due |
|---|---|---|---|---|
| Nothing | 10.15% | 0 | 0.46 | 1.25 |
| `relay`: naming recent callers | 10.12% | 35 | 0.03 | 0.00 |
| `rotation`: hearsay replacing hosts | 10.14% | 30 | 0.08 | 0.01 |
| `guests`: begging | 10.14% | 350 | 0.17 | 2.45 |
| `din`: announcing more among loud neighbours | 10.14% | 4 | 0.36 | 0.20 |
| `news`: a list of its own for newcomers | 10.58% | 0 | 0.47 | 1.27 |

Each one is needed for a goal, so none was removed.

## Why these forms

**Guests, not a preference at the next draw.** A beggar tells 20 peers a second, and each draws its prefix once in ten minutes. A preference that waits for that draw is honoured hundreds of times
after the need has passed, or must expire at once. Lending one sample of a slot that the prefix holds *now* needs no table, wastes nothing, and adds capacity instead of taking it from the draw.
This was reasoned; the preference was not built.

**Latest hearsay, not a rotating rank.** With a rank, a newcomer's share is the share of nodes that have ever heard of it, so every newcomer must reach everyone. With the latest, it is its
share of what is being said. The rank was not built either.

**A turn for each /24 at each relayer.** It was meant to make a fake /24 as audible as an honest one, and did not: a fake calls every relayer within the hour, and an honest node calls a given one
every three hours. Neighbours got 0.20 of their due. What worked was to let the victim notice: fakes can't be heard more than it without its hearing them too.

## What can't be done

Fakes can send a node challenges that look like seatings, so that it never begs. We looked for a test that tells theirs from honest ones, and believe that there is none: one every 40 s is enough,
from any of 1,200 prefixes or a forged one. Ignoring prefixes that had also flooded would have beaten our own attacker and no real one, so it was not added.

Instead a node among loud neighbours competes for a slot's last guest place without begging. That cut the starved from 1,404 to 612 in a flattered crowd of 2,500 at 10,000 nodes.
At that size a flattered crowd holds at 300 and starves one node at 500; without flattery it holds at 2,500 and starves one at 2,700.

## Left

Evenness falls with size, at least soon after a cold start, when early nodes are better known. At 50,000 nodes and 6.5 minutes, 92% of nodes got half their due; at 10,000 and 30 minutes, 99.99%.
No 30-minute run was made at 50,000.
