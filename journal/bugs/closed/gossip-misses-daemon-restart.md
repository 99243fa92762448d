# Gossip misses a daemon's restart, or its reload, and never offers it

Fixed. Found by a tester of the connectors, and the reload by a tester of the clients.

## How it showed

Seven of 20 daemons restarted while their applications were stopped. They stayed `not-serving`, and all 20 refused samples. So did five of 14 that got their host's key by `peersample reload`.

## Cause

Gossip read the daemon's status only at the start of a stream of neighbours, and took an error for the sign of a restart. The client reopens a stream without one. It also counted a daemon as offered that had published another key.

## Fix

It reads the status every second, and warns when that fails or the daemon publishes another host. The time of a meeting is taken before the call, so that a stall in it hides no restart.

## Tests

`TestADaemonThatRestartsWithoutAnyErrorIsOfferedAndNamed` and `TestADaemonIsOfferedOnceAReloadHasItPublishTheHost`.

## Cost

One call of `Status` a second.
