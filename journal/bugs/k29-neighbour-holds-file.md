# An attacker in the publisher's /16 can hold up a file

Open. Known from the design of signed files.

## How it showed

A file leaves a node that nobody draws only as an offer to its peers. A neighbour in that node's /16 can spend the prefix's one offer at each of them.

## Cause

An offer is only a claim, and checking it costs a fetch. So each prefix has one in 10 minutes.

## What was tried

By reasoning only. An offer for each /24 or address stops a neighbour with one address, but lets attackers with many use up the node's one fetch a second, which shuts out every publisher. An offer that proves itself would end it, but needs a second signature in every file and a new packet. Publishing at a node that others can reach, or at nodes in two prefixes, avoids it.

## Test

`TestANeighbourSpendsTheOfferOfAPublisherThatNobodyDraws`.
