# A host that also has IPv6 never remakes a dead mapping

Fixed. Found by a tester of hosts and routers.

## How it showed

A router went on renewing a mapping that it no longer forwarded. A node with IPv6 had not remade it after 240 s.

## Cause

The port mapper asked for the node's overall verdict, which is that of any address that works.

## Fix

It asks for the verdict on the mapped address alone. The mapping is remade after 175 s, as it is without IPv6.

## Test

`TestIPv6DoesNotHideADeadMapping`, in a small and a large network.

## Cost

None.
