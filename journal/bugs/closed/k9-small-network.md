# Among 60 prefixes, rounds shared 3% more peers than independent ones

Fixed. The black-box check found it. In five modelled runs of 15 minutes, the pairs among 20 rounds shared 3.0 to 3.9% more than chance.

## Cause

Many seats then hold one prefix. A round passed over a seat whose prefix it already had, and dealt it within ten rounds, so that prefix came back a little too soon.

## Fix

At first such a seat lost its turn, and under 210 live prefixes a random seated prefix took its place. That was right for prefixes, but repeated the nodes of shared ones. [fill-repeats-nodes](fill-repeats-nodes.md) gives the rule that replaced it, and its cost.

## Test

`TestRoundsOfASmallNetworkShareAsManyPeersAsIndependentOnes`.
