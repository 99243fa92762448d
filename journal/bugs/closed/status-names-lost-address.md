# `status` says that others reach the node at an address that the host has lost

Fixed. Found by a tester of hosts and routers.

## How it showed

150 s after its IPv6 address was removed, a node still called it reachable, and hid that its IPv4 port was closed.

## Cause

An address at which a peer had once seen the node never expired.

## Fix

It is forgotten once peers have replied for two minutes, and none there.

## Test

`TestAnAddressThatTheHostHasLostIsNotShown`.

## Cost

Where a family has so few peers that none replies in two minutes, its address comes and goes in `status`.
