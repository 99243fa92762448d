# Under the floor, streams that replace each other are refused as too slow

Fixed. A tester who checked the record of real daemons found it.

## How it showed

At 22% lost, a voter that began a new schedule every 45 s, just before it ended the last, got no polls. Nor did a nameless one that began one every 3 s.

## Cause

Each had an account of its own pace, which began with a trial and ended in a short stay.

## Fix

A new stream or schedule takes over the account of its client's latest one, if that is keeping up and the new one asks for no less. It is then judged alone. One account for all would serve a slow stream for as long as a fast one ran beside it.

A nameless stream is still on trial if another caller has just begun a faster one, or one that is refused.

## What failed

At first this held for streams that draw ahead too. But those report their last misses after their successor has begun, so a caller that opened one for each round was never refused. They now carry on only as in 0.8.0: under a name, from one that has ended.

## Test

`TestStreamThatReplacesAnotherIsNotOnTrialAgain`.
