# Gossip beside a daemon, set up by the manual, halts the network

Fixed. Found by a tester of the connectors.

## How it showed

Seven of 20 hosts used `poller.DaemonFlags` and no poller. Their daemons counted as lost, no node served, and 0 of 950 deliveries came. Now 988 of 988 come.

## Cause

Those flags include `--not-serving`, and only a poller undid that.

## Fix

`gossip.New` offers a daemon that publishes its host, once after each start of the daemon.

## Tests

`TestADaemonIsOfferedOnceAfterEachStart`.

## Cost

The daemon stays in others' samples after its application has ended.
