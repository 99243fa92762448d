# Another process of a flooded node's user can take its packets

Open while the socket overflows and for 30 s after; it used to last until the node stopped. It was a caveat in the manual, and a tester of stress showed it on real daemons: 20 s after an overflow had ended another process bound the port, and the node refused 4 s later.

## Cause

In an overflow the node opens more sockets on its port, which needs `SO_REUSEPORT` on all of them. Linux then lets any process of the same user do the same. One of those sockets, and the option, stayed for good.

## Fix so far

When the overflow is over, `Socket.Merge` closes them all and clears the option. The tester's script passes.

## Why the rest stays

Clearing the option after each bind was tried. Linux then ignores the program that sorts the port's packets, so a flood displaced all of a stranger's challenges in `TestNoFloodDisplacesAnExpectedPeerOrASeparateShape`. Setting it again for each bind also leaves a gap, and a flooded node binds all the time. Without the sockets, any remote flood would halt the node, which is worse.

The threat model excepts this time, so no promise is broken. A process of the same user can cause an overflow itself. It can also read the node's key, or kill it. The packaged service has a user of its own.

## Tests

`TestAPortIsItsOwnersAloneAfterEachOverflow`, and the end of `TestNodeJoinsAndServesThroughASocketThatIsAlwaysFull`, for the fix. `TestAPortWithQueuesCanBeBoundByItsUser` for what is left.

## Cost

The first burst of every flood can displace pings and challenges, where only that of the first flood could.
