# The adapter dials a peer that the host has banned

Fixed. Found by a tester of the connectors.

## How it showed

Six of eleven hosts still polled a peer 20 s after banning it.

## Cause

`CanDial` never asks the gater about the peer, and `ClosePeer` does not know a connection beside the swarm.

## Fix

The check of [the mirror](mirror-erases-own-key.md) covers the gater, at the dial and at each stream.

## Tests

`TestNoPollGoesPastTheGater`.

## Cost

One look-up for each stream beside the swarm.
