# After a quick restart, a gossip host gets no blocks

Fixed. Found by a tester of the connectors.

## How it showed

A host behind a NAT was killed, and started 1 s later. Its neighbours had forgotten its topics, and it got 0 of 13 blocks. It now gets 16 of 16.

## Cause

Gossipsub forgets a peer's topics when its own stream to that peer ends, but the peer tells them only at the start of the other stream. The old connection failed after the new one had told them.

## Fix

The two streams are one [session](../../gossip-sessions.md), and begin and end together.

## Tests

`TestGossipOutlastsAnyHistoryOfBrokenStreams`, a seeded property, and `TestSessionsThatAreOutOfStepDoNotEndEachOtherForEver`.

## Cost

A link that breaks is down for up to half a second, or for eight round trips if its ends fall out of step.
