# Joiners that had waited for the network forked the example chain

Open. Found by a tester of the connectors.

## How it showed

On real processes, with default settings and no liar:

1. Run 22 founders behind a round trip of 150 ms.
2. Start 82 validators with empty disks and the floor of the whole network, while a firewall keeps them from the founders.
3. Open the firewall after 80 s, when the founders have about 80 final blocks.

Nine joiners finalised other blocks at heights that had been final for 56 s. With 66 joiners and a wait of 60 s, one run of two forked. Without the round trip, one run did not. Joiners that started after the firewall opened took the founders' chain.

## Cause

A joiner has joined once it finalises a block that was made after its own start. That shows nothing if the chain has gone on since then. These joiners were over 50 blocks behind at that moment, and began to make blocks on their old tips, as in [joiners-fork](joiners-fork.md).

By the code, an old block from a maker whose clock is fast does the same. That was not run.
