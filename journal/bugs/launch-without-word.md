# Joiners launch another chain without the operator's word

Open. Found by a tester of the connectors, in the fix of [founders-away](founders-away.md).

## How it showed

On real processes, with default settings, right floors, no liar and no `-launch`. 22 founders with five final blocks were killed. In each case the joiners finalised another block 1 in two runs of two, and all founders exited on their return.

- 100 validators joined, one of them of b4fec10. Without that one they waited for the founders.
- The founders' daemons ran on, and 48 validators joined. With the daemons down too they waited.

## Cause

`AwaitsChain` holds only while a node has no block, and a joiner takes any first block that one vote names. So one validator that makes a block launches the crowd.

And the word is needed only under a floor of 84 or more, since joiners were taken to meet the floor by themselves. Daemons without their application count toward it, and are passed over on standby, so about twice as many joiners as founders are enough.

## Test

`TestOneValidatorsBlockLaunchesACrowdWithoutTheWord` shows the first case.
