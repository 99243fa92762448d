# Gossip has a daemon sampled before its poller attaches

Fixed. Found by a tester of the clients.

## How it showed

Two of 16 hosts started gossip first, to sync. Peers missed 982 of 7,569 votes there until their pollers attached. Now they miss none.

## Cause

Gossip [must offer its daemon](gossip-daemon-not-serving.md), and offered it as a voter.

## Fix

It offers it on standby, where it counts for the floor and can be a neighbour. A poller's lease ends that. If the network has `votes`, the daemon sees to its own standby.

## Tests

`TestADaemonThatAwaitsAPollerIsOfferedOnlyOnStandby`.

## Cost

An application that wants to be sampled, and has neither a poller, a lease nor `votes`, must start its daemon without `--not-serving`.
