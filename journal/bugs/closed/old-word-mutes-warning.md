# Old word of a loss makes a newcomer ignore warnings of a cut

Fixed; no release had it. Found by a tester of the signed files, in the fix of [k5-stale-floor](../open/k5-stale-floor.md).

## How it showed

A network with a stale floor was split in half. Newcomers fetched a file with `shrunk-at` from their peers, and served while all 12 of those refused, in two runs of two. Newcomers that had been shipped that file refused.

## Cause

The node took the word for a `reset-reach`, after which it heeds no warning.

## Fix

Word of a loss that comes from a peer leaves a newcomer new. A real cure ends its peers' warnings anyway.

## Tests

`TestOldWordOfALossLeavesANewcomerNew` and `TestWordThatANewcomerFetchesMutesNoWarningButACureEndsThem`.

## Cost

After a cure, a newcomer waits until most of its latest draws carry no warning.

## What did not work

Taking only the word of a node's first 45 s for old. A tester of the operator's tools brought a newcomer's link up after 50 s, and it served in the split.

Leaving it new whenever the word comes. An operator's word at that one node then did nothing, and `TestAnOperatorsWordOutranksWarnings` failed.
