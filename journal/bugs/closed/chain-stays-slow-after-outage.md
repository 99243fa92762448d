# After an outage of block transfers, the chain is slow for minutes

Fixed. Found by a tester of the clients. It came with the fix of [rivals-fill-slow-downlink](rivals-fill-slow-downlink.md).

## How it showed

Two of 20 validators made blocks that nobody could fetch. After TCP had been down for 170 s, 5 to 11 blocks were final in 90 s, for 20.

## Cause

Tries at candidates were paced until needed blocks came quickly again. But a sound chain gets its blocks as candidates, and seldom needs one.

## Fix

Any block that comes quickly ends the pacing, until a needed one is slow again. The time that a needed block may take is as before, so a liar's tiny candidates can't shorten it.

## Test

`TestCandidatesArePacedOnlyWhileTheLinkIsSlow`.

## Cost

On a slow link, a small block that comes quickly lets rivals share the link with one more needed block.
