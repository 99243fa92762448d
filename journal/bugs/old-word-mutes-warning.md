# Old word of a loss makes a newcomer ignore warnings of a cut

Fixed; no release had it. Found by a tester of the signed files, in the fix of [k5-stale-floor](k5-stale-floor.md).

## How it showed

A network with a stale floor was split in half. Newcomers fetched a file with `shrunk-at` from their peers, and served while all 12 of those refused, in two runs of two. Newcomers that had been shipped that file refused.

## Cause

The node took the word for a `reset-reach`, after which it heeds no warning.

## Fix

Word of a loss that comes in a node's first 45 s leaves a newcomer new. A real cure ends its peers' warnings anyway.

## Test

`TestOldWordOfALossLeavesANewcomerNew`.

## Cost

A newcomer that reaches no peer with the file for 45 s can still take old word for news.

## What did not work

Leaving it new whenever the word comes. An operator's word at that one node then did nothing, and `TestAnOperatorsWordOutranksWarnings` failed.
