# A node that stops in a deep loss can take minutes to serve again

Open in a loss of over 25%. A node that stops just under its line [must first gain 72 answers on it](../../one-test.md#the-rule), which at 28% lost takes over a minute. A newcomer must first hear of nearly every live prefix: at that depth 12 of 301 simulated starts among 2,000 took over a minute. `TestNodeThatStopsNearItsLineCanTakeOverAMinuteToServeInALossOf28Percent` shows the first.

The slow start at the floor is fixed, since a node now sounds there too: `TestStartAtTheFloorAmongAsManyDeadTakesUnderAMinute`.

## Before laps

Such a node had to prove 74.2% of the network, by 2.5 standard errors. Within about a point of that, a minute's tries may not suffice.

At first a node made about 100 tries a second for 45 s, and could start under its floor only once in 5 minutes. At 25.8% lost, 1.2 points over the 73% that it then needed, 10 of 24 took over 60 s after a short fault, and up to 278 s.

It now [makes 260 a second for as long as it has hope](../../gate-by-draws.md#starts). At 24% lost the slowest of 20 took 44 s, and at 25% it took 65. At 25.4%, 6 of 12 restarts were late.

No rate ends this at the very edge, where a proof takes unboundedly many tries. With a weaker proof, nodes just under the edge would serve in short spells, and those are not fair.

It also shows at the floor itself, if half of the memory is dead. A node hastens only under its floor, and a minute of 60 tries a second is then too little for the usual proof. Of 48 real cores at 79 or 81% of 2,000 or 7,000 prefixes, 9 took from 61 to 81 s, until their draws had forgotten enough of the dead. None of 48 in smaller networks did. To hasten there too is untried.
