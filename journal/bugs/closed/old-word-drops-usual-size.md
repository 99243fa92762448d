# Old word of a loss drops the usual size again

Fixed; no release had it. Found by a tester of the operator's tools.

## How it showed

24 daemons with a stale floor of 8 took a file with `shrunk-at = 2`, and then learnt the usual size of 23. Four were cut off with 10 prefixes in reach, and stopped. The one that restarted as it was went on refusing. The other three served, with no usual size: one whose state file `network` was damaged, one where that was missing, and one that was upgraded from b4fec10. That showed in two runs of two. Without `shrunk-at` all four refused.

## Cause

`reach.Size` compares with the `ShrunkAt` of the file in force, not with the highest that it has acted on. A node that starts from its older local file forgets the saved value, and takes the file that it fetches again for news. Memory format 2 has no such value, so an upgrade reads it as zero, and `NewSize` drops the size.

By the code, a file that omits the key and a later one that restores it do the same to every node. That was not run.

## Fix

A node keeps the latest loss that it has heard of, across restarts too, and takes only a later one for news. A memory of an earlier format counts as having heard of the one in force, [unless it was saved under a higher floor](upgrade-ignores-cure.md).

## Tests

`TestAFileThatIsFetchedAgainKeepsTheUsualSize`, `TestWordOfALossThatComesAgainIsNoNews`, `TestAnUpgradeKeepsTheUsualSizeWhateverLossTheFileTellsOf` and `TestAThiefsWordDoesNotOutlastAReload`.

## Cost

A node that is upgraded in a halt, after it has taken the lower floor, needs `reset-reach`, or a later word.

## What did not work

Keeping the highest word for ever. The same tester saw that a thief's `shrunk-at` would then disable every later cure. It now [gives way to a new local file](thief-word-outlasts-recovery.md). A file that omits the key and a later one that restores it still drop the size, but `publish` doubts the first.
