# Idle connections from one /24 stopped the example chain

Fixed in 8c6c1d0. Found by a tester of overload, from a known limit.

## How it showed

96 addresses kept four idle connections each to the block port of the one proposer. No block became final in 60 s.

## Cause

The port held 128 connections for 3 s each, and the rest waited in the kernel, in order. The only quota was for each address.

## Fix

The port accepts at once. When it is full, the oldest connection of the prefix that holds the most goes, and within that of the fullest subnet and host. Among equals a connection is safe for 3 s, and the newcomer goes, or a crowd of honest callers would push each other out. In the tester's case 32 blocks became final in 60 s and no fetch failed, though the holder opened 8,000 connections a second.

## Test

`TestOneHoldersIdleConnectionsKeepNobodyFromABlock` and `TestEachOfACrowdOfEqualsHasItsTurn`.

## Cost

A holder that redials costs an accept and a close each time. Attackers in over 128 prefixes look like a crowd of honest callers, and compete with them for places.
