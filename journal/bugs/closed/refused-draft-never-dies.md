# A draft that `publish` refused can halt the network later

Fixed, for drafts that 0.9.0 or a later release has made. Found by a tester of [signed files](../../files-at-once.md).

## How it showed

Two publishers signed the floor 16, which `publish` refused after a loss. Later it said that the floor had been replaced. Then one volunteer restarted on the draft, and 0 of 12 served. On 0.7.1 all did.

## Cause

No person had set the floor since, so the draft had its latest origin. To a node that is behind, it looked just like a cure that was published in a cut, which must count.

## The first fix

Nodes guessed which files had been published. A mark on the disk said that a node had only ever had its local file, which then did not count beside a later one. That left a node that had missed the later files and was given the draft.

## Fix

[A draft names a key that signs it last](../../last-signature.md), when it is published. No node takes a file that lacks that signature, or starts from one. The mark is gone.

A network's first file is never published, and so counts only where it is installed. Without that rule, dropping the mark would have let a discarded first file with the same keys set the floor.

## Tests

`TestNoNodeTakesADraftThatWasGivenUp`, `TestADraftCountsOnlyOnceItsMakerHasPublishedIt` and `TestAFirstFileCountsOnlyWhereItIsInstalled`.

## Cost

A draft must be published from its maker's folder, and installing it publishes nothing. A draft that an earlier release has signed can't gain the key's name, and dies only when its settings are published anew. Nodes of 0.8 take a draft, but those of 0.9 don't take it from them.
