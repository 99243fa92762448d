# Idle streams from one address silenced a host of the libp2p adapter

Fixed in d37953f. Found by a tester of the chain and the adapter.

## How it showed

One address made 40 connections, with 250 idle streams on each. The other voters got 4 to 5% of that host's votes.

## Cause

libp2p counts streams by peer ID, which costs nothing, and against limits of the whole host.

## Fix

`Limits` and `LimitsWith` wrap libp2p's resource manager. It keeps an account of each inbound limit that a poll needs: handshakes, connections, streams, streams without a protocol, and each protocol's. The first half of a limit goes to whoever comes. The third quarter goes only to subnets that hold under a sixteenth of what is free, and the last only to prefixes that do. `Limits` also raises the limits on inbound streams. In the tester's case 945 of 945 votes came.

## Test

`TestWhatOneHolderLeavesIdleCostsOthersNothing` has a /24, a /16 and an IPv6 /48 use up each of the five.

## Cost

A lock for each connection and inbound stream. A holder still takes half of a limit, and its own subnet gets no more. Each further prefix can take a sixteenth of the rest, so some dozens to a hundred of them can fill it. `rcmgr.GetAllowlist` does not see through the wrapper; an allowlist that is passed to `LimitsWith` works.

## What failed, or was not built

A few streams for each peer ID was not built. It bounds one address, but a /24 has 32,768 connections to put them on.
