# A stranger keeps a new home out of the samples by naming its closed port

Fixed. Found by a tester of the core. It is what the fix of [guess-takes-address](guess-takes-address.md) left.

## How it showed

1. Start 14 public daemons with a floor of 10.
2. Set up a router that gives a home's packets the source port 41000, and forwards one outside port to its port 7946.
3. From an address that the home never calls, send one Challenge a second to the open port. Its target is the other port, and it has no cookie.
4. Start the home, with no `advertise`.

| Open | Named | Sampled within 150 s | With no stranger |
|---|---|---|---|
| 7946 | 41000 | In 0 of 2 runs | After 17 s |
| 41000 | 7946 | In 1 of 4 runs | After 16 s |

In each run with the stranger, `status` called the closed port reachable. b4fec10 was sampled after 11 s in the second case, and never tries the open port of the first.

That breaks two promises: nobody can make a node sign for a false address, and attackers can't keep an honest node out of samples.

## Cause

The node chose between the voted port and its guess by the targets of challenges. Anybody can write a target, and a packet does not say at which outside port it came in. So the first port to be named won for as long as it was named.

## Fix

The node no longer goes by what callers say. It asks one drawn peer at a time to ping its guess, and counts who comes. It moves there, and signs for it, once twelve more have come than have stayed away, and moves back when that lead is gone. Attackers are a tenth of the draws, and can't build such a lead.

These pings announce nothing, so the two ports no longer take turns.

| Open | Named | Before | Now |
|---|---|---|---|
| 7946 | 41000 | Not within 150 s, in 3 of 3 homes | After 26 to 27 s |
| 41000 | 7946 | After 15 to 16 s | After 15 to 17 s |

A tester saw by reading that busy voters in a small network ping every peer anyway, to time their links. In a model that moved an open home to its closed port. Those pings now carry a flag, and don't count. Those of 0fcc0b2 lack it.

## Tests

`TestThePingsOfBusyVotersDoNotMoveAHomeToAClosedPort` is for that. `TestNobodyKeepsAHomeFromItsOpenPort` has the stranger, and one peer in seven who pings the wrong port, with each port open in turn. `TestAGuessIsTestedWhileNoDrawIsFair` and `TestAClosedGuessCostsAPacketInFiveSeconds` cover the rest of the rule.

## Cost

A home whose router changes its port has one peer ping the guess every 5 s, for as long as it runs. Until the test has passed, a stranger can still make it announce the port that its packets leave by.

A node that reaches under half of its required prefixes asks whoever replied last, since a network of such homes has few holders until they have moved. Attackers could then move it. So a port that has worked among fair draws is now kept throughout a cut (`TestAttackersCannotMoveAHomeThatIsCutOff`). [Forged pings still count](forged-pings-move-home.md).

## What did not work

Signing for the guess only while the node had it tried, which it did only while no stranger had come in. That mended the second case. In the first, the stranger's packets made the voted port look open, so the guess was never tried.
