# With `votes = true`, every node of the libp2p adapter is on standby for good

Fixed. Found by a tester of the connectors.

## How it showed

All 18 nodes with a running adapter were on standby. So three dead adapters kept 15% of the places, and a stranger that had set a reply took every sample of an honest host's prefix.

## Cause

In such a network only the node's own polls showed that an application could vote. The adapter votes over QUIC, and its lease was overridden.

## Fix

A lease that is in force counts as answering. That is `SetStandby(false)` with an expiry, so it ends with its application. `SetStandby(false, 0)` still does not count: it says nothing of whether anybody is there.

Refusing `votes` in the adapter was not built. That setting is the only cure for [gossip that starts before its poller](../open/gossip-offers-before-poller.md).

## Test

`TestOnlyALeaseCountsAsAnsweringInANetworkThatVotes`.

## Cost

An application that renews a lease and sets no reply is now sampled. The rule is the daemon's, so a new adapter beside an old daemon is still on standby.
