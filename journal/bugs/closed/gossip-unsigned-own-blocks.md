# A slow gossip host drops its own blocks if they name no author

Fixed. Found by a tester of gossip. It came with the fix of [gossip-burst-lost](gossip-burst-lost.md), and was never released.

## How it showed

With `WithNoAuthor`, a host behind a NAT on 1 Mbit/s got 83 to 88% of its own blocks out, where 0.8.1 got 95 to 98%.

## Cause

Its own messages were known only by their author.

## Fix

A message that the host has not had from a peer is its own too.

## Test

`TestAHostKeepsItsOwnBlocksForASlowPeerThoughTheyNameNoAuthor`.

## Cost

An entry in a table for each message that gossipsub holds.

## Since

The backlog that caused this [has been deleted](../../gossip-fetches.md), and with it this fix and its tests. A full queue drops a host's own blocks like any others, as in plain gossipsub.
