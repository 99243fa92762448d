# In a loss, a few refusals lock sample.py out

Fixed. A tester of [the new gate](../../gate-by-draws.md) found it on real daemons. No release had it.

## How it showed

After 10 s without a link, `sample.py` was refused as too slow for as long as the loss lasted.

## Cause

It counts a refusal as a missed round, and sends the growing count until a call succeeds. Each report came off its account in full.

## Fix

A report takes back no more than the user was dealt since its last one. Copies of `sample.py` need no change.

## Test

`TestCallerThatReportsRefusalsAsMissedIsBackWithItsNode`.
