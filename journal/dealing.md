# Dealing independent rounds

## Problem

160 slots in a fixed rotation brought a round back every 2 s. Twenty rounds held 221 peers, not 393, and a lucky streak was 70 times likelier than consensus parameters assume. Clients shared one cursor.

## Options

A seating must give four samples, or handshakes cost four times as much. So its samples have to lie over 20 rounds apart, which takes over 400 slots.

| Dealing | Verdict |
|---|---|
| A fixed rotation (a150881) | Measured: half of all rounds are copies; streak 4.2e-3 against 6.0e-5 |
| A random 20 of 420 slots | By arithmetic, 275 peers in 20 rounds |
| One deck, shuffled in a sliding window, blind to reseating | By arithmetic, it needs 460 slots of 23 s for the same result, which leaves no look-ahead within 30 s |
| Turns by the clock, with jitter | By arithmetic, a greedy client gets 8 of 20 peers again in its very next round |
| **Turns by the client's own count of samples, with jitter; a new seating goes first** | Built. At 11,000 prefixes: 0.999 of the prefixes of independent draws, 1e-5 of rounds share over half, streak 1.01 times |

Only the first and last were built. The scatter was six rounds at first, then five, and is four: the view is 2 to 3% short while dead draws are retried, and the earliest turns came after 18 rounds.

Callers that can't be told apart share one client. With a narrow scatter, another caller that takes 380 peers between one's rounds would make them share 3.3. So after five deals of one seating the scatter is a whole view.

## Speed must not win

A late successor used to prolong the previous holder. With 21 s tenures that would favour fast holders, who have more of the age limit left. So a holder stays exactly one tenure, and a slot may stand empty.
The age limit, 26.5 s, leaves the slowest ordinary handshake its whole tenure.

A test caught the last percent: a late seating was dated one step back, to spare the schedule drift, and peers that took 2.75 s got 0.990 of the samples. Every tenure now runs from the step that seats it.

## What it costs

| | Before | Now |
|---|---|---|
| Handshakes for a first view | 160 | 315 |
| Samples of peers that have left | 0.30% | 0.50% |
| Oldest sample | 25 s | 26.5 s |
| `Sample(20)` | 2 µs | about 8 µs |

## Wrong guess

That a slot skipped as a repeat of a prefix could keep its turn. It then headed the next round, and at 199 prefixes successive rounds shared 2.5 to 2.9 peers, where chance gives 2.0.
Spending such a turn cured that, but left the view short: at 160 prefixes, rounds 19 apart shared 4.8 prefixes against 2.5. It is now put off by up to ten rounds, and no distance under 20 has over 2.7.

## A view that keeps up with the memory

A slot remembered the empty cells that its ranking had passed, and a new prefix in such a cell took it. Only a sixteenth more cells were ranked, which was enough for 8 s tenures. With 21 s tenures a launch outgrew it:
with attackers in 40% of 700 nodes' prefixes, the first 90 s drew 42.5% on three seeds. A new prefix now takes a random slot with the chance that it would have won one. That is less code, and draws 41.6%; the rest is the launch itself.

## A view that real steps left short

The [independent check](fault-check.md) of 86ae4a9 found that rounds 19 apart shared 1.26 times the prefixes that chance gives, in real processes only.

A tenure ran from the step that seated it, and was a whole number of resting steps. In the simulator the next seating then comes exactly on time. A real step comes a little early as often as late, and the slot stands empty for a whole rest.
A probe (not committed) showed a mean gap of about 550 ms after each tenure, and none in the simulator. So the view was 2.6% short, and a client got through it a round sooner.

| Option | Verdict |
|---|---|
| Eleven more slots | Not built. It hides the gap at one length of step, and a longer tenure leaves less of the 30 s |
| Seat at the last step before the time | Not built. If the schedule is kept, a successor that is ready early sits 2% longer than a late one. If not, there are 2% more draws |
| **The schedule does not depend on steps.** A round seats whichever successors are due, and a tenure runs from its time, or from the answer if that is later | Built, 781691d. Every holder can be dealt for exactly one tenure |

In 200 s of the check's network without its faults, the worst distance went from 1.25 times chance to 1.09. A real node now makes its 20 draws a second, where it made 19.5.
