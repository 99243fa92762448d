# A node that restarts among pressed peers of 0.7 refuses

Fixed. A tester of [the new gate](../../gate-by-draws.md) wrote the case. It was what was left of [an older bug](restarts-halt-for-good.md).

## How it showed

The floor was unconfirmed and outgrown, and 13 of 61 daemons of 0.7.1 had stopped. Twelve were upgraded, and all of those refused. Now all 48 serve.

## Cause

Those peers send the same answer whether they bear a loss or are cut off.

## Fix

Their lists do differ, since only a node that serves leaves out the flag CatchingUp. So a node that is warned although it was braced pulls a list from that peer, and takes the warning back if the peer serves. A lost list leaves it standing. Attackers gain nothing, since they need not warn at all.

We had said that no fix exists, having looked only at the answers.

## Test

`TestNodeThatStartsAmongOlderPeersServesOnlyWhileTheyDo`.

## Cost

A warned newcomer pulls about 5 more lists a second in a cut, 10 while it serves among such peers, and up to 60 during its proof.

## What failed

At first a node always waited for the lists, and so learned 2 s later that its peers had stopped. `TestStaleFloorFailsNoNodeInASplit` caught that. It now waits only while most lists take their warnings back.
