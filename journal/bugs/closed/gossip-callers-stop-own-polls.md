# Gossip's callers stop a host's own polls

Fixed. Found by a tester of the clients.

## How it showed

500 callers in one /24 opened a gossip stream each, and left the host's stream unanswered. With the limits of a machine of 2 GiB, its polls got 5.7% of their votes. Now they get all.

## Cause

Until its protocol was agreed, each such stream counted against libp2p's small limit on transient streams, which every poll needs too.

## Fix

A stream to a caller is counted under a protocol name of its own as soon as it is open, and only 32 are being opened at a time. `poller.Limits` adds one protocol's share to the host's outbound streams.

## Tests

`TestCallersLeaveAHostRoomForItsOwnStreams` and `TestCallersThatAllowNoStreamHoldFewPlacesAndNotForLong`.

## Cost

libp2p's limits and metrics know those streams as `/meshsub/callers`. Callers can still take each other's room. Not tried: whether callers that allow no stream can do the same harm through libp2p's own identify.
