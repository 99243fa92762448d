# Tenures, and draws a second

## Speed must not win

Attackers answer fastest and never lose a packet, so any rule in which answering sooner means sitting longer is a bias.

| Rule | Verdict |
|---|---|
| Seat on a fixed timetable | A successor found late gets a short tenure, and only honest prefixes are found late. |
| A queue of finished searches, feeding the oldest slot | Tenures are equal, but attackers can time their answers to arrive together and fill one round. |
| **Each slot keeps its own clock: a full tenure from whenever the successor is seated, and never earlier than scheduled** | A slow search prolongs the *previous* holder, who is a fair draw. |

The first two were rejected on paper. With the third, a third of the nodes on poor links (`fastest`) leave the mean at 10.1%, and slow prefixes are drawn 1.000 times as often as fast ones over 30 minutes.

Slots are dealt in a fixed rotation. Every seating is then worth the same four samples, which keeps the worst node lowest, and eight rounds in a row share no slot.
The price is that a bad round partly recurs 2 s later.

## Newcomers in the middle of a tenure

A slot remembers the empty cells that its ranking passed, and a new prefix in such a cell takes the slot. At first it also remembered cells that its own failed draw had emptied.
The next new prefix was always put in that cell, so a fake that left and returned gained 0.3 points (`revolve`). Without those (`902ac15`) it gains none: 10.1% at 20,000 nodes.

## Draws a second

10,000 nodes, 6 minutes, tenfold flood, seed 101, at `038ff74`. Slots grow with the draws, so that a tenure stays 8 s.

| Draws | Mean hostile | Worst node | Challenges a second | Bytes sent a sample | Samples that had left |
|---|---|---|---|---|---|
| 10 | 10.15% | 12.6% | 13 | 292 | 0.45% |
| **20** | 10.16% | 12.0% | 25 | 353 | 0.28% |
| 40 | 10.16% | 11.3% | 49 | 495 | 0.28% |
| 80 | 10.17% | 11.1% | 94 | 773 | 0.26% |

Twenty stays the default: it is the fewest that keep the worst node under 12.5%, and real hosts had no CPU to spare. It is a setting, so both sides of the trade are in every commit.

## Wrong guess

That a perfect sampler would leave room under 12.5%. A synthetic one gave 12.14% at 50,000 nodes over 10 minutes: nearly all of the excess over 10% is chance.

## Drawing without replacement

In 5 minutes a node draws 6,000 of 12,000 prefixes. If none came twice, the variance would halve: the worst node would fall from 12.0% to 11.4%, or 13 draws a second would do the work of 20. Reasoned, not built,
since each form gives attackers a lever:

| Form | Lever |
|---|---|
| A prefix rests after it is drawn | Attackers stay silent until none of theirs rests, and return with 18% of the draws. |
| One secret order, walked round and round | After one lap they know when each of their prefixes comes up, at every node. |
| A new order for each lap | None, but the worst windows straddle two laps, and gain only a quarter of a point. |
