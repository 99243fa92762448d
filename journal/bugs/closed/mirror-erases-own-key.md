# A liar makes a host poll itself

Fixed. Found by a tester of the connectors.

## How it showed

A relay that published a host's own ID had it count its own vote, and then lose its private key from its peerstore.

## Cause

A dial beside the swarm skipped the swarm's check for its own ID.

## Fix

Such a dial first asks the swarm whether it would refuse the ID.

## Tests

`TestALiarCannotMakeAHostPollItself`.

## Cost

The liar's place is a missing vote.
