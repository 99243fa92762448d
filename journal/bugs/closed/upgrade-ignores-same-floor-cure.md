# An upgraded node ignores a cure that kept the floor

Fixed in fd97b401 by [a confirmed floor](../../confirmed-floor.md), which counts whatever the saved state says. An old memory does not say when its size was last seen, so after the two days that size counts again, faded, unless the confirmation is later than the last save. The timer's next one is. Found by a tester of the signed files, as what remained of [upgrade-ignores-cure](upgrade-ignores-cure.md). What follows is from before the fix.

## How it showed

A crowd had left, and the cure raised `shrunk-at` and kept the floor. Nodes of b4fec10, to which that means nothing, held the file and were upgraded. They still refused 90 s later, in two runs of two.

## Cause

b4fec10 forgets its usual size only at a new floor. Its memory does not say whether that size is from before the word or after.

## What is mended

The runbook's commands take one off a floor that would stay, unless it is 8. By its code b4fec10 then forgets its size, and needs no upgrade. A node whose saved file has a lower serial than the word can't have heard it, and takes it for news whatever the floor.

## What is left

Take two nodes with the same word. One has refused since before it. The other has since served in a network that grew again, and is now cut off. b4fec10 saves the same size, floor and files for both, and not when either last served. [The second must refuse](old-word-drops-usual-size.md), so both do. `reset-reach` or a later word ends it. At b4fec10 the size would have faded in some days, and now it does not.

Two ways were worked out and not built:

- The date of the state file `network` tells when the word came. That proves the size old only while no new one can have been learnt, which is under an hour. A file that was fetched again looks just as new.
- Peers that serve could say so in the last free flag of an Answer. Their claims would then lower what a node requires, which no claim can today.

A second reader could not refute this. The two nodes have the same state and hear the same, so only a word from outside can part them, and `reset-reach` is that word.

## Tests

`TestAfterAnUpgradeOnlyALaterConfirmationSetsTheSavedSizeAside`, for each earlier format.
