# A split during a rolling restart forks the example chain

Open. Found by a tester of the chain, in the fix of [split-through-prefixes](split-through-prefixes.md).

## How it showed

On real processes, with the right floor and no liar or newcomer. 24 prefixes had two validators each, and two of them a third. All but the first of each prefix were stopped by Ctrl-C, and started again. Between the two a split began. Each side had the first validators of 12 prefixes, and those that came back in the other 12. In two runs of two, one validator of each side finalised blocks of its own within 30 s. When the same validators were killed instead, none did.

## Cause

A farewell excuses a host at once. So a side misses none of those that come back on the other, and counts 12 prefixes whole and 12 by half. That is 75% of the network, and 72% are enough.

A validator does not count itself, so at this size only the two with a neighbour on their side got there. By calculation all who stayed do from about 40 prefixes on, or under a floor of seven tenths.

## Test

`TestHalfHasEnoughInASplitDuringARollingRestart`.
