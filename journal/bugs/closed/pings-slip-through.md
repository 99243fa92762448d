# A voter with large replies never finds its uplink full, and collapses

Fixed; no release had it. Found by the black-box check, in the fix of [varying-delay](varying-delay.md).

## How it showed

In the trial `links`, the voter with replies of 1,000 bytes behind 0.6 Mbit/s and a queue of 1 s held nothing back. It got 180 of the 26,385 votes that it asked for, where it had got 20,743, and refused 87 rounds.

## Cause

The node took only the loss of a reading's last five pings for an overflow. A log of its readings showed a delay that stood at 1.1 s, and mostly 10 to 12 of twelve pings answered. The queue is counted in bytes, and had room for pings where it had none for a reply. The pings also reached it apart, not as one burst. The tests' modem got them together, and dropped the last.

## Fix

[Trials](false-proof-of-overflow.md) have since replaced the rule for lost pings, and ended its cost.

After twelve high readings in a row, any lost ping shows an overflow, if the reading's first reply took 700 ms. No vote then meets the default timeout, so a mistake costs little. Such a reading is high even if it is the usual one, until holding back has failed to help: after a restart, callers may fill the queue before the first reading.

## Tests

`TestALinkThatOverflowsOnlyWithRepliesIsFoundFull` gave no votes in four of its six cases.

## Cost

A voter with room, whose every peer is about 700 ms away or more, and that loses some packets, holds back once. In virtual time with 5% loss it shed 3,000 to 8,200 queries, repeats included, of 80 a second. A swing of that length that stands for 6 s and loses pings is tried in the same way each time.

## What did not work

Going by 600 ms over the usual delay, and taking 700 ms off a long first reading. A first reading that met a half-full queue then hid the rest, and two seeds of five gave no votes.

Large pings were not built. Where pings arrive apart, five in a row would still seldom be lost.
