# After a split, `status` and refusals quoted twice the true count

Open. The lag of 25 s is fixed; the first few seconds of a refusal can still quote too many. Found by the project's own readings, and confirmed by a tester of stress on 30 daemons, who saw 20 for 9.

## Cause

A proof that the tries end also drops the tries from before the cut. But a small memory forgets the lost before the tries disprove anything, and that way of refusing dropped none. So the count was the memory's size, until the estimate's window of 28 s had passed.

## Fix

That way too keeps only the tries from the start of the shortfall. It can't bring a proof sooner, and costs no packet.

The count in refusals, as the median and the most over 100 modelled cuts:

| Prefixes left | | First 5 s | 5 to 10 s | 15 to 20 s |
|---|---|---|---|---|
| 9 of 29 | Before | 20; 23 | 20; 23 | 18; 20 |
| | After | 10; 18 | 9; 12 | 9; 11 |
| 20 of 60 | Before | 44; 47 | 44; 47 | 37; 43 |
| | After | 21; 36 | 20; 27 | 20; 23 |
| 200 of 600 | Both | 216; 323 | 202; 266 | 200; 238 |

## What is left

The first counts rest on a few tries, some from before the cut. The refusal itself is right. The census's intervals just after a launch or a split were not looked at.

## Tests

`TestSmallNetworkCountsWhatACutHasLeft` for the fix, and `TestFirstRefusalsOfACutCanQuoteTooMany` for what is left.
