# A quick loop over `WhenDue` catches up

## The problem

In [the run of 50,000](launch-at-full-size.md), 673 nodes on sound hosts were slow. A sound host has no stall of 0.25 s by a pulse of 250 ms, so it may stand still for up to half a second. Only 148 of them were on hosts that never stood still for 0.25 s by the finer pulse. So most had probably lost rounds that their client held, which `WhenDue` dropped once they were 250 ms late. Two such rounds in a whole run make a node slow.

The rest waited for their daemon. A stream outlasts that for 2.75 s, but in its first seconds only for 1.75, since its stock has yet to grow. Those seconds fall in the peak of a launch or a heal.

In both cases the rounds were still good, and the loop was ready for them. A caller of `Sample` makes up for the same stall.

## The rule

- A loop that takes under an interval over each round gets rounds until they are 1 s late, which is the grace of every other message. A slow loop loses them at 250 ms, as before, so it falls no further behind.
- A late round must have been drawn under 3.25 s ago. Every peer is then sure to have 250 ms left. To go by the peers' own expiries would save more rounds, but attackers can have younger proofs, and the rounds with most of them would survive.
- A stall that has cost a round is not made up for in part: the loop goes on with the round that is due. Our first form handed over the last second of any pause, and a tester's [older script](bugs/closed/whendue-overtaken.md) failed again.
- The source is told of that patience, and skips no interval within it.
- The Go client draws for such a reader at most 2.5 s before a round is due, for 3 s, since the stock and the late reader share the same 3.25 s.

At 1.5 s ahead and four rounds a second, through the Go client:

| The longest stall that loses no round, s | Before | Now |
|---|---|---|
| The client's process, or the whole host | 0.25 | 0.75 |
| The daemon | 2.75 | 3.0 |
| The daemon, in a stream's first seconds | 1.75 | 2.5 |

## Options

| Option | Why not |
|---|---|
| Give every loop 1 s | A loop that never keeps up would get every round 1 s late |
| Take only 0.25 s off the lead | Built, and no better in the last three runs below: 2, 7 and 1 nodes were slow |
| Keep the stock's whole lead | A third of the rounds could be only 0.25 s late, and the daemon's 3.5 s would seldom be needed |
| Grow the stock faster | A new view has no seats for that |
| The same for plain streams | Their readers hold the rounds themselves, and a reader without look-ahead would get a burst |

## What it costs

After a stall the application gets up to four rounds at once. A daemon that stalls for over 0.5 s now shortens the time to dial, where it had 1 s. One of over 2 s makes rounds late, where that took 2.5 s.

## Measurements

120 real daemons shared a core with their clients and attackers. The whole run was stopped seven times, for 0.30 to 0.62 s. The builds ran at once, and changed cores between runs. The new one also had [held rounds](held-rounds.md).

| Seed: 0.9.2; now | Rounds that clients held and dropped | Slow nodes |
|---|---|---|
| 9103 | 603; 0 | 112; 33 |
| 9104 | 621; 0 | 115; 30 |
| 9108, with four stops of 0.30 to 0.49 s, as a sound host may have | 268; 0 | 89; **0** |
| 9114, the same | 281; 0 | 95; **0** |
| 9113, with no stop, but 32 busy loops that outweigh the daemons, for 65 s in all | 0; 0 | 2; 1 |
| 9115, the same | 0; 0 | 4; 5 |

In the first two, no client dropped a round, and yet a quarter of the nodes were slow. The judge lets one round slip over the edge of its 10 s. A stop of over 0.25 s before an edge pushes two over it, for a caller of `Sample` too. That fits those figures, but the runs kept no trace to show it. No client can mend it, short of handing rounds over early.

**Nothing was gained where daemons wait for a full core.** Two earlier pairs of that kind, whose builds were [not alike](held-rounds.md#what-it-gains), had 0 slow nodes against 7, and 18 against 0. A round that is made up for can still be late for the judge's window. Only less load helps there.
