# A NAT that filters only by IP address passes for open

Open. It was a caveat in the threat model.

## How it showed

Under 1,024 prefixes such a node says reachable, though no stranger can get in. Up to 4,096 it is announced.

## Cause

Its NAT lets in a [knock](../knocks.md) from any peer that it has called.

## Fix

None is known. The node has called every peer, so it gets the same packets as one whose port is open. Those peers can indeed sample it.

0e999c03 said "not known" until a real stranger had come. That is never wrong, but no open home of a settled network under 1,024 prefixes is then ever called reachable, and 4 tests of presence failed for it. It would break the promise that `status` notices a forwarded port, for all such homes, to correct a few that every peer does reach. So it was undone.

## Tests

`TestANATThatFiltersByAddressIsNotTakenForOpen`.

## A cure that is left to try

A second reader would send a Check from a passing socket that is not forwarded. If the knock gets in there too, knocks prove nothing, and `status` says unknown.
