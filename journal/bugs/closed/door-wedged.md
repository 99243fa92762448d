# One client's HTTP/2 connections shut every newcomer out

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

Beside 430 busy HTTP/2 connections of one process, `peersample sample` worked for a while and then timed out for good.

## Cause

Processes waited at one of 32 turns, by a hash. The crowd's line held its turn for ever, and a newcomer with the same hash waited behind it, in the accept loop.

## Fix

Each process has a turn of its own, kept while it is wanted. 1,000 of 1,000 commands work.

## Test

`TestCrowdThatOverflowsItsLineKeepsNobodyOut` has 200 newcomers, so it needs no luck.

## Cost

None.

## What failed, or was not built

The accept loop still waits while all 448 places are taken by several processes, none of which stalls. Refusing instead would have failed crowds that queue today (K22). The crowd's own excess still waits until one of its channels closes.
