# An HTTP/2 client that wrote before it read deadlocked with the daemon

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

A blocking client meant to send 280 calls and then read. After 182 neither end read.

## Cause

The daemon read nothing while a write waited, so that answers to pings and the like could not pile up on hundreds of connections.

## Fix

Eight connections at a time, and four of a process, are read while their write waits. net/http bounds what each can pile up. As in every room, one that has stalled is displaced for the next. All 280 calls are answered.

## Test

`TestChannelMaySendAllItsCallsBeforeItReads`. The unread pings of `TestNoClientHurtsAnother` guard the bound.

## Cost

A process with over four connections that send and do not read has the oldest closed.

## What failed, or was not built

A deadline for writes was not built: it would hang up on a client that is only paused, and answer none of these calls.
