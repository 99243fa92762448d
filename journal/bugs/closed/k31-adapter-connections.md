# Idle connections from one /24 could fill a host of the libp2p adapter

Fixed in d37953f. Found by a tester of overload, from a known limit.

## How it showed

48 addresses made about 5,100 idle connections. In one run of two a newcomer then got 28 of 48 votes of that host. In a later run on the old code it lost none, probably since libp2p trims idle connections.

## Cause

The only quota was for each address, and 32 addresses could use up the host's limit.

## Fix

That of [adapter-idle-streams](adapter-idle-streams.md). The same holder got 2,542 connections, and no vote was lost.

## Test

`TestWhatOneHolderLeavesIdleCostsOthersNothing` needs no luck, and fails on the old code.

## Cost

See there.

## What failed, or was not built

[An earlier entry](../../libp2p-limits.md) rejects a limit for each /16, since it would stop the host's own dials. These accounts count only what comes in.
