# The manual's libp2p program loses every vote over IPv6

Fixed. Found by a tester of the connectors.

## How it showed

On 12 real hosts in namespaces, each with IPv4 and IPv6, which ran the code of docs/integrating.md. The host listens on `/ip4/0.0.0.0`, and the node on its default. In two runs none of about 14,400 votes asked over IPv6 came, no poll had 15 of 20, and nothing warned of it. With `/ip6/::` as well, every vote came.

## Cause

A node on a wildcard is sampled at an address of each family. `Service`, `Start` and `DaemonFlags` looked only at the host's port.

## Fix

At each renewal the lease reads the node's families. A host on a wildcard is made to listen in one that it lacks, on the same port. A host on one address gets a warning with the cure, since the adapter can't know which other address it may use. Refusing such hosts would have stopped the manual's program where it works.

## Test

`TestAHostOnAWildcardListensInEachFamilyOfItsNode`.

## Cost

The host may open a port in a family that its program did not name. Its node publishes that port there anyway.
