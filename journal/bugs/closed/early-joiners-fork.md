# Joiners that had waited for the network forked the example chain

Fixed. Found by a tester of the connectors.

## How it showed

On real processes, with default settings and no liar:

1. Run 22 founders behind a round trip of 150 ms.
2. Start 82 validators with empty disks and the floor of the whole network, while a firewall keeps them from the founders.
3. Open the firewall after 80 s, when the founders have about 80 final blocks.

Nine joiners finalised other blocks at heights that had been final for 56 s. With 66 joiners and a wait of 60 s, one run of two forked. Without the round trip, one run did not. Joiners that started after the firewall opened took the founders' chain.

## Cause

A joiner has joined once it finalises a block that was made after its own start. That shows nothing if the chain has gone on since then. These joiners were over 50 blocks behind at that moment, and began to make blocks on their old tips, as in [joiners-fork](joiners-fork.md).

By the code, an old block from a maker whose clock is fast does the same. That was not run.

## Fix

The start's date is gone from the rule. A joiner has joined once ten blocks have reached it within 5 s of their making, which is less than finality takes, and no more prefixes than liars hold have finalised more than it has. Old blocks don't look that young, and a few wrong clocks don't make ten. The rules for a chain that stands still remain.

A joiner takes only the blocks that are called final, so one liar could have kept it from ever seeing a young one. So it also takes a block that 11 of 20 prefer, unless more than liars call another final.

## Test

`TestJoinersThatStartedLongBeforeTheyGotThroughKeepTheChain` has early joiners, and makers with fast clocks. Both cases fork without the fix. `TestLiarsWhoSendNoBlockKeepNobodyFromJoiningALiveChain` fails without it too.

## Cost

A validator that joins a running chain makes its first block after ten others, where it took one and its finality. One whose clock is over 5 s wrong, or whose blocks all take that long to come, votes but makes no block until the chain stands still.

## What failed, or was not built

These were reasoned about, not built.

- **Dating from the first poll.** A cut during the catching up, or a fast clock, does the same harm.
- **Joining only when no vote calls a higher block final.** One liar would keep every restarted validator from making blocks.
- **Joining when as few as liars do.** Founders with under 15% of the votes would lose their chain even while they send it.
