# A stream beside a greedy caller had one peer marked `tooSoon`

Never reproduced, and its setting is gone: since 0.9.0 [seats have no owner](../../seats-have-no-owner.md), so such a stream has every seat that is drawn for the greedy caller. Found by [the audit](../../fault-check.md#a-whole-run-at-00e5e36d), in its trial `fast`.

## How it showed

In one of 130,137 rounds, one peer was marked. So the answer was true, but the audit demands that no stream has any once the draws have followed it.

The node had about 38 live prefixes, and drew at its cap for a nameless caller of 40 rounds a second. That caller takes every seat that is in nobody's share, so the stream had only its own. The node was not starved, and its seats came at an even rate.

## What was tried

Among so few prefixes a round of 20 takes about 28 picks, and more by chance. That may have used up the margin of the stream's hand. But the core's model gave no mark in 1.2 million rounds beside such a caller: among 26 to 300 prefixes, with deaths and lost packets, and with calls between the steps. The cause is not known, and the check is unchanged.

## Cost

None.
