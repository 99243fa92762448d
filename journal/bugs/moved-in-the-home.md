# A node that is moved to another machine of its home goes unsampled

Open. Found by a tester of homes.

## How it showed

Among 20 daemons nobody returned it in 180 s, nor among 40 in 480 s. With the router's flows flushed it took 14 s.

## Cause

The router's old flows send each peer's packets to the old machine, and each packet renews them. The node itself keeps asking peers for such packets. [Two nodes that share a port](neighbour-takes-port.md) suffer in the same way.

## Fix

None was built. A node could leave each peer that has stayed away alone until its flow is gone. By arithmetic that takes about 150 s, so it would still miss the promised two minutes, which are just the life of a Linux flow. It would also slow the finding of a port that is forwarded late.

## Tests

`TestANodeThatMovesWithinItsHomeIsSampledAgain`.
