# In a loss, requests that can't be met have nameless callers refused

Fixed. A tester of [the new gate](../../gate-by-draws.md) found it on real daemons. No release had it.

## How it showed

One nameless caller asked for more distinct peers than were left. A steady nameless one beside it was then refused as too slow.

## Cause

A request pays only a little ahead into its user's account, but an unused one was taken back in full. The same mistake refused a fast user that missed half of its rounds.

## Fix

Unused samples come first off those that had paid for nothing.

## Test

`TestSamplesThatAreNotUsedCostAUserOnlyWhatTheyHadPaid`.
