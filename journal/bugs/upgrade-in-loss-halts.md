# A node that restarts among pressed peers of 0.7 refuses

Open. A tester of [the new gate](../gate-by-draws.md) wrote the case. It is what is left of [an older bug](restarts-halt-for-good.md).

## How it shows

The floor is unconfirmed and outgrown, and over a fifth of the network is lost. A node that starts refuses while over a third of its peers run 0.7. Confirming the floor ends that.

## Why we have no fix

Those peers send the same answer whether they bear a loss or are cut off. To serve through their warnings would be unfair in a cut.

## Test

`TestNodeThatStartsAmongOlderPressedPeersRefuses` is expected to fail.
