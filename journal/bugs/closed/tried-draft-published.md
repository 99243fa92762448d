# A draft that is tried unsigned is published by the timer

Fixed. Found by a tester of the operator's tools.

## How it showed

A publisher tried a draft with the floor 9 at her node, as the manual says. The timer then took the network's floor from 19 to 10, and both halves of a split served.

## Cause

The commands built on any local file as if it had been published. And any unsigned text that they had made passed for a merger, at which the timer ignores that its peers differ.

## Fix

The commands doubt an unsigned file with a rotation and a serial over 1. A merger's text has a mark of its own.

## Tests

`TestNoCommandPublishesADraftThatIsTriedUnsigned`, `TestADraftThatIsNotSignedNeverPassesForAMerger`.

## Cost

A network whose nodes all go by such a file needs `--force` once. Before the first rotation, `network rotate` still builds on whatever the node has.
