# Gossip offers a daemon whose poller has closed

Fixed. Found by a second reader of [gossip-daemon-not-serving](gossip-daemon-not-serving.md).

## How it showed

The daemon restarted, and was sampled again, though its host answered no polls.

## Cause

Both packages offered the daemon, and neither knew of the other.

## Fix

A poller marks its host, and gossip leaves such a host's daemon alone.

## Tests

`TestADaemonIsNotOfferedOnceItsPollerHasClosed`.

## Cost

An application that closes its poller and wants to stay a neighbour must call `SetServing` after each start of its daemon.
