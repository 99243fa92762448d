# Port mapping uses the interface's first address

Fixed. Found by a tester of hosts and routers.

## How it showed

A host with a link-local address beside its usual one got no mapping, and `status` blamed the router.

## Cause

The library's choice of local address is the interface's first, whatever its subnet.

## Fix

The system is asked which source it would use toward the gateway, by connecting a UDP socket. Nothing is sent.

## Test

Two cases of `TestPortMapping`, against a real gateway daemon, for NAT-PMP and UPnP. Both failed before.

## Cost

None.
