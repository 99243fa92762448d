# A NAT that filters only by IP address passes for open

Fixed. It was a caveat in the threat model.

## How it showed

Under 1,024 prefixes such a node said reachable, though no stranger could get in.

## Cause

Its NAT lets in a [knock](../../knocks.md) from any peer that it has called. The test had no control.

## Fix

Before a knock counts as proof, the node tries knocks at a passing port, which nobody has forwarded. That port calls one peer, and both that peer and another knock at it. If only the first gets in, in four such pairs together, the router filters by address. `status` then says unknown unless a real stranger has lately come.

The second peer tells such a router from one that lets in everybody, as a cloud's does.

## Cost

About 30 small packets in 5 minutes, for a node of a small network that is behind a NAT or on IPv6 and that knocks reach. "Reachable" comes up to 4 s later. Behind such a filter a forwarded port is unknown too, since it gets the same packets as a closed one. Either node is still announced, since its peers do get in.

## What failed

0e999c03 said "not known" of every home of a small network until a real stranger had come, and 4 tests of presence failed for it.

The probe first asked for both knocks by a flag that 0.7.1 ignores, and a tester showed that among such peers it cleared every router. The first is now asked for by a Check, so among them a router that lets in everybody stays unknown. A probe without any reply says nothing.

A router that opens *all* of a host's ports to whomever one of them has called looks like one that lets in everybody. No peer that the node has called can show the difference.

## Tests

`TestANATThatFiltersByAddressIsNotTakenForOpen`, and two cases of `TestRouters` on daemons: a router that filters by address, and one that forwards every port.

## Since

The probe has gone with [the verdict that it served](../../status-says-what-it-saw.md).
