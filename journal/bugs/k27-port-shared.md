# After one overflow, another process of the node's user can take its packets

Open. It was a caveat in the manual, and a tester of stress showed it on real daemons: the node refused 4 s after the other process had bound its port.

## Cause

After an overflow the node opens more sockets on its port, which needs `SO_REUSEPORT` on all of them. Linux then lets any process of the same user do the same.

## What was tried

Clearing the option after each bind. Linux then ignores the program that sorts the port's packets, so a flood displaced all of a stranger's challenges in `TestNoFloodDisplacesAnExpectedPeerOrASeparateShape`. Setting it again for each bind also leaves a gap, and a flooded node binds all the time.

Such a process can also read the node's key, or kill it. The packaged service has a user of its own.

## Test

`TestAPortThatHasHadAQueueCanBeBoundByItsUser`.
