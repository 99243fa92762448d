# The rule for small routers does nothing for IPv6

Fixed. Found by a tester of homes.

## How it showed

With the manual's rule, an IPv6 voter filled a router's 4,096 entries and served 71% of its rounds. It now takes 470, and serves all.

## Cause

The rule was in a table for IPv4. The advice named a router only behind a NAT.

## Fix

The rule covers both families, and a node with only IPv6 is told of the router too.

## Tests

`TestARoutersTableIsNamedOnlyWhereItCanBeFull`. The test on a real router loads the manual's rule, but only for IPv4 peers.

## Cost

A server with only IPv6 is told of a router that it may not have.
