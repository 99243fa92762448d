# A node on standby that the floor can just spare is sampled now and then

Fixed in d54bf0f. It was known as a test that failed by chance.

## How it showed

`TestANodeWhoseReplyHasExpiredDeclinesAndLeavesTheSamples` failed 8 times in 1,000, with "it is still sampled".

## Cause

With nine peers, a floor of 8 and one on standby, each try owed 8/9 of a seat and paid as much on average. The debt was a walk with no drift, which now and then passed its bound.

## Fix

The account goes by the gate's own threshold, which is half a prefix under the requirement. So it drifts down wherever the gate would serve without the peers on standby. It still owes at least four fifths of the live prefixes.

## Test

`TestStandbyThatTheFloorCanJustSpareIsNeverSampled`. Without the fix that node gets 2.3% of the samples.

## Cost

Half a prefix of the floor, under standby only.
