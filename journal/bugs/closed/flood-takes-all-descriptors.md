# After a burst of junk, peers' queues take every file descriptor

Fixed. Found by a tester of the limits.

## How it showed

At a limit of 512 open files, with large polls and a burst every 15 s, 21 of 92 calls of `reset-reach` failed with "too many open files".

## Cause

A flooded node opened a socket for each awaited peer, up to 512, whatever the limit. Only the API looked at that.

## Fix

[One budget](../../budgets.md#descriptors) shares the limit out. The queues of all nodes in a process get at most a quarter, and the sampler's peers come first. 0 of 136 calls failed.

## Tests

`TestQueuesLeaveMostOfTheProcesssDescriptors`, `TestTheSharesLeaveTheNodeItsOwn`.

## Cost

Under a limit of 2,048, fewer than 512 awaited peers are kept from a flood: 256 at a hard limit of 1,024.
