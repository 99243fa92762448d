# The adapter goes on offering a daemon that no longer publishes its host

Fixed. Found by a tester of the connectors.

## How it showed

A daemon was restarted without `DaemonFlags` under a running adapter. Peers went on sampling it, and after 30 s got none of its votes, in two runs of two. The adapter logged nothing, and `status` said "Nothing to do". With the flags no vote was lost.

## Cause

Only `Attach` compares the daemon's service key with the host's. The lease is renewed without a look.

## Fix

Each renewal makes the same check. If it fails, the adapter takes the daemon out of the samples, and logs the flags that it needs.

## Test

`TestTheLeaseIsNotGivenToADaemonThatNoLongerPublishesTheHost`, with no key and with another.

## Cost

One call of `Status` every 2 s.
