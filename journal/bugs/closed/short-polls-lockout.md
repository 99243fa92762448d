# One client's short polls make the node refuse another's

Fixed. [Even shares](../../even-shares.md) have since replaced the reserves. Found by a tester of the clients. It came with the fix of [short-polls-halt-node](short-polls-halt-node.md).

## How it showed

On a network of 24 daemons, one process opened 8 streams of polls of 20, at an interval of 10 ms and with a timeout of 1 ms. Another polled 20 peers four times a second, with a timeout of 300 ms. Of its 40 polls 23 were refused with `too_many_polls`. With the default timeout 2 to 4 were, when the first process also kept seven polls of 1,000 open.

## Cause

`HasRoom` in internal/node/protocol/poll counted the queries that were given up for the whole node, and refused whoever asked next.

## Fix

While such queries leave no room, each client draws on a reserve of its own, of 400 peers a second (`poll/abandoned.go`). That covers short timeouts and cancelled polls alike. All reserves together are 3,200 a second, so the socket stays protected. Beside 8 such streams, a daemon now refused none of another process's 40 polls, and 25 without the fix.

## Tests

`TestShortPollsOfOneClientLeaveRoomForAnother` fails in both its cases without the fix. `TestReservesAreBoundedHoweverManyClientsThereAre`.

## Cost

A hasty client sends 400 more queries a second. More than eight could [use up the reserves](reserves-used-up.md).
