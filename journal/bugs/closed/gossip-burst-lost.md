# Gossip loses much of a burst

Fixed, to no more than plain gossipsub loses, by [fetching in turns](../../gossip-fetches.md). [A smaller backlog](gossip-full-queue-loses-blocks.md) has since ended the losses that this left. A lead from a tester of the connectors.

## Fix

The backlog is gone. An answer has one message to a frame, so a receiver takes a fetched burst as it does a pushed one. A quarter of the neighbours are outside the mesh, and fetch what a full queue has dropped. A sender with under four neighbours has none such, and needs `WithPeerOutboundQueueSize`, as plain gossipsub does. The tests are `TestABurstFromAHostThatIsNobodysNeighbourArrivesWhole` and `TestAsMuchComesAsWithPlainGossipsubAsSoonAndNothingTwice`.

The rest tells of the time before.

## How it showed

Among 18 hosts that each published 100 messages at once, 36% of the deliveries never came. Plain gossipsub lost 39%. Now none is lost with messages of 2 KiB, and 2.6% with 200 bytes. 1,000 messages from one host all came, as did 100 of 64 KiB. But a host that must ask its only neighbour got 34 of 200.

## Cause

Gossipsub queues 32 messages for a peer, and 32 to be validated. It announces nothing to its mesh, and here a caller's announcements are ignored, so nobody asked for what a queue had dropped.

## What is mended

A peer's queue holds 4,096. Once a peer has had over 32 waiting for 15 s, its stream skips all but the newest 32, until it has caught up. Changes of topics or of the mesh are never skipped. The host's own messages are skipped only if the queue stays long for 30 s, and [another stream has taken them](gossip-same-own-blocks-dropped.md).

## What failed

At 75f13cbc both queues held 512, and nothing was skipped. A tester put one of 12 hosts on 1 Mbit/s, at five blocks of 16 KB a second. Its queues held minutes of its link, and gossipsub forgets a message after two. So the sound hosts delivered and flooded old blocks again: 1,119 times in 241 s. Now they do none.

At 850cc55f 1,024 could wait to be validated, and none of those bursts lost anything. But [a slow validator](gossip-slow-validator.md) then brought old messages back.

Skipping at first took no notice of authors. Behind a NAT, that slow host then got 84% of its own blocks out, where 0.8.1 got all. Now it gets all out, also with an open port, where 0.8.1 got 90%.

Not built: ending the session of a peer that is a minute behind. That would empty the queues both ways, and leave its blocks up to a minute late.

## Tests

`TestABurstFromAHostThatIsNobodysNeighbourArrivesWhole`, whose second half is expected to fail, and the three in `backlog_test.go`. Of those, `TestASlowHostBringsNoOldBlocksBack` fails with long queues alone, and with gossipsub's own too.

## Cost

Those bursts took a host from 35 to 122 MB. A peer that is slow, or paused for a minute, added 4 MB or less. An application's tracer sees a skipped message as sent.
