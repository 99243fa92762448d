# A NAT that filters only by IP address passes for open

Open. It was a caveat in the threat model.

## How it showed

Under 1,024 prefixes such a node says reachable, though no stranger can get in. Up to 4,096 it is announced.

## Cause

Its NAT lets in a [knock](../knocks.md) from any peer that it has called.

## Fix

None is known. The node has called every peer, so it gets the same packets as one whose port is open. Those peers can indeed sample it.

## Tests

`TestANATThatFiltersByAddressIsNotTakenForOpen`.
