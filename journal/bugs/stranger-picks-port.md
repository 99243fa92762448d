# A stranger keeps a new home out of the samples by naming its closed port

Open where the forwarded port is not the one that packets leave by, and fixed for the other. Found by a tester of the core. It is what the fix of [guess-takes-address](guess-takes-address.md) left.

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

The node chooses between the voted port and its guess by the targets of challenges, in `presence.NoteChallenge` and `triesGuess`. Anybody can write a target, and a packet does not say at which outside port it came in. So the first port to be named wins for as long as it is named.

## Fix so far

The node signs for its guess only while it has itself asked peers to try it, which it does only while no stranger has come in. The voted port has the first turn. So in the second case the stranger's challenges are dropped, as in b4fec10.

## Still open

In the first case the stranger's packets make the voted port look open, and the guess is never tried. Two ways were worked out, and not built:

- Trying the guess always, and signing for both ports. Every such home would then sign for a false address on request.
- Counting the pings of the peers that were asked to try the guess, whom attackers can't choose. In a small network those peers ping the node anyway, by the other port, so chance would move it.

## Cost

The guess is first tried 20 s after the vote, where that was 0 to 30 s.

## Tests

`TestAStrangerWhoNamesTheGuessDoesNotMoveANewHome` for the fix. `TestAStrangerWhoNamesTheClosedPortKeepsANewHomeOut` shows the first case.
