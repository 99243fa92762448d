# One client's short polls make the node refuse another's

Open. Found by a tester of the clients. It came with the fix of [short-polls-halt-node](short-polls-halt-node.md), which lists it as a cost. It breaks the promise that one client can't lock out another.

## How it showed

On a network of 24 daemons, one process opens 8 streams of polls of 20, at an interval of 10 ms and with a timeout of 1 ms. Another process polls 20 peers four times a second, with a timeout of 300 ms. Of its 40 polls 23 were refused with `too_many_polls`, in each of two runs, and none without the 8 streams.

With the default timeout 2 and 4 of 40 were refused, when the first process also kept seven polls of 1,000 open.

## Cause

`HasRoom` in internal/protocol/poll counts the queries that were given up for the whole node, and refuses every poll with a timeout under 331 ms while there are 2,048. The server gives a process its places back as each poll ends, so its share does not bound how many it has given up.

The server could hold a short poll's places for those 331 ms, against a share under 2,048. That was not tried.
