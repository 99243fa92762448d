# Gossip loses much of a burst

Open, after a fix that was undone. A lead from a tester of the connectors.

## How it showed

Among 18 hosts that each published 100 messages at once, 36% of the deliveries never came. Plain gossipsub lost 39%.

## Cause

Gossipsub queues 32 messages for a peer, and 32 to be validated. It announces nothing to its mesh, and here a caller's announcements are ignored, so nobody asked for what a queue had dropped.

## What failed

At 75f13cbc both queues held 512, and none of that burst was lost. But a tester then put one of 12 hosts on 1 Mbit/s, at five blocks of 16 KB a second. Its queues held minutes of its link, and gossipsub forgets a message after two. So the sound hosts delivered and flooded old blocks again: 1,119 times in 241 s, where 0.8.0 did none.

A slow host is more usual than such a burst, so the queues are back at 32. A longer memory of messages would only move the limit, and let a flood take as many times the memory. Not built: ending the session of a peer that is a minute behind.

## Test

`TestABurstFromAHostThatIsNobodysNeighbourArrivesWhole`, expected to fail.
