# Nodes that hope in vain do not warn a newcomer of their cut

Fixed; no release had it. A tester of the gate suspected it from the code, and the model showed it.

## How it showed

At 26.8% lost, a node that refused warned a braced peer for 6% of the time, and at 28% for 41%. So a newcomer with a stale floor would serve where its peers do not.

## Cause

A node kept its warning back while it hastened, which it does until its tries rule a start out.

## Fix

It does so only while its estimate meets its need too. Those figures are now 54% and 87%.

A newcomer also keeps its pace until it has the answers that tell a loss from a cut. At the pace of a node that refuses, those took 20 s.

## Test

`TestNodeThatHopesInVainStillWarnsABracedPeer`.
