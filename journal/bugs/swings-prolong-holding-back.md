# After real congestion, a swinging delay keeps a voter holding back

Fixed. Found while fixing [varying-delay](varying-delay.md), in virtual time only.

## How it showed

A voter's link really overflows for 20 s, and then has room again. Its round trip swings by 300 to 1,000 ms throughout. It gave all its votes again within 30 s in 35 runs of 42, and within 100 s in the rest.

## Cause

While the node had proof that its link was full, it took each delay for its own queue. Only the proof's age of 5 minutes ended it for certain.

## Fix

A node that holds back repeats the [trial](false-proof-of-overflow.md) with all that it is asked, and stops at once if the link carries that. It does so within 4 s if seven cuts in a row have not helped, and otherwise within half of the time for which it has held back, or 30 s.

## Test

`TestALinkWhoseDelayVariesGetsOverCongestion` has five swings, and wants 99% of the votes after 10 or 20 s. The first gave 51% without the fix.

## Cost

See [false-proof-of-overflow](false-proof-of-overflow.md). A trial that meets a jump of the delay settles nothing. The next can be 30 s later: 2 of 120 runs of the test took over its 20 s. So did 1 of 14 with a jump of 1 s twice in each 1.1 s.
