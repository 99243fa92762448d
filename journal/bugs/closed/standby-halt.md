# Three restarts stopped a chain of 21 validators for good

Fixed by "Take a validator off standby while it long lacks peers". Found by a tester of the chain and the adapter.

## How it showed

Three of 21 validators were killed. Two came back at once, and the third 45 s later. All then served, but the first two stayed on standby, every poll was refused, and no block became final.

## Cause

A validator starts on standby, and left it only after a poll. Its polls need 20 distinct peers, and nodes passed over peers on standby as long as their floor was met. So each of the two had 19 peers, and waited for the other.

## Fix

A validator that has been refused with `too_few_peers` for 20 s leaves standby. Its next poll decides afresh. This needs nothing of the node, so it works beside a daemon of an earlier release too. In the tester's case the chain went on, in two runs of two.

## Test

`TestAValidatorThatLongLacksPeersLeavesStandby`.

## Cost

A validator that is both behind and short of peers is sampled, and is then a missing vote. Leaving at the first such refusal was not built: every start has a few, so no joiner would begin on standby.
