# Over TCP, a change could wait a second and hold up all others

Fixed in e5ee90b4. Found by a tester of field cases.

## How it showed

On loopback, without TCP timestamps, a connection lost its first SYN-ACK. Its `SetReply` took a second, and another connection's waited behind it.

## Cause

A change waited two round trips for [a hang-up](resent-call-wins.md). Until it has measured one, Linux gives the shortest round trip as 2^32 - 1.

## Fix

[Revisions](../../revisions.md) replace the wait. The two calls take 1 and 2 ms.
