# The timer's step upward lets both sides of a split serve

Fixed in 32f5efc. Found by a tester of the operator's tools.

## How it showed

The timer raised a stale floor from 8 to 9. In an even split 10 s later all 26 nodes served.

## Cause

Any changed floor was taken as word that the network had shrunk, and reset the usual size.

## Fix

No floor touches the usual size. The word is given in so many words: `reset-reach` at one node, or a higher `shrunk-at` in the network's file. A node saves the last value that it has seen, so the word counts once, whether it comes at a start, a reload or from a peer. The same rule ends [restart-drops-usual-size](restart-drops-usual-size.md) and [cure-is-a-no-op](cure-is-a-no-op.md).

## Test

`TestOnlyWordOfALaterLossStartsTheUsualSizeAfresh`, `TestNoFloorAloneLetsANodeServeInACut` and `TestOnlyWordOfALossStartsTheUsualSizeAfresh`.

## Cost

A lower floor alone ends no halt: an application calls `ResetReach` too, and `publish` refuses a cure that lacks the key. The memory has format 3, which the last release ignores, so a downgrade joins afresh with its key. That release takes a file with `shrunk-at` from its peers, and refuses it as a local file; both were run. The lab and the audit give the word wherever they lower a floor.

## Not taken

Resetting only on a lower floor: the timer also steps down, and an override lapses downward. Scaling the usual size with the floor: the lapse again, and it does not cure a halt at an unchanged floor.
