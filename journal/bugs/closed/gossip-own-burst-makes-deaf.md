# A gossip host behind a NAT misses messages while it sends a burst

Fixed. Found by a tester of the clients.

## How it showed

A host that was nobody's neighbour published 40 blocks of 16 KB on 1 Mbit/s. It got 67 of the next 100 small messages of others. Now it gets all.

## Cause

Its requests waited behind its own blocks, until they were skipped or its neighbours no longer had the messages. Each is announced only once.

## Fix

A request that finds one of the host's own messages at the head of the queue is also written ahead of it. A neighbour answers only once.

## Test

`TestAHostsRequestsDoNotWaitForItsOwnBlocks`.

## Cost

Such a request may be sent twice, and a host of 0.7.1 answers both. One that waits behind others' messages is still skipped on an overloaded link.

## Since

The backlog [has been deleted](../../gossip-fetches.md). A request that has had no answer for a turn is made again ahead of the queue, whatever is in that. The test stays.
