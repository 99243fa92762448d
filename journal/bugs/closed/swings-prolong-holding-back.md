# After real congestion, a swinging delay keeps a voter holding back

Fixed by [timing the uplink](../../timed-uplink.md); the rest describes the older rule. The test is now `TestALinkWhoseDelayVariesGetsOverLongCongestion`. Found while fixing [varying-delay](varying-delay.md), in virtual time only.

## How it showed

A voter's link really overflows for 20 s, and then has room again. Its round trip swings by 300 to 1,000 ms throughout. It gave all its votes again within 30 s in 35 runs of 42, and within 100 s in the rest.

## Cause

While the node had proof that its link was full, it took each delay for its own queue. Only the proof's age of 5 minutes ended it for certain.

## Fix

A node that holds back repeats the [trial](false-proof-of-overflow.md) with all that it is asked, and stops at once if the link carries that. It does so within 4 s if five cuts in a row have not helped, or if the last trial timed the link differently from the one before, as a jump of the delay makes it do, and otherwise within half of the time for which it has held back, or 30 s.

**What stays open.** After a trial that rightly found the link full, the next comes after half of the time for which it has been full. If the congestion ends just then, and the delay is never high for five readings in a row, the node holds back until that trial. The test's swing of 1 s so takes 14 s, not 10, on 1 seed of 100. With seven cuts and no regard to the timing it was 2 of 40. A trial every 8 s was tried, and left a thin link 40% of what fits.

## Tests

`TestALinkWhoseDelayVariesIsSlowToGetOverLongCongestion` shows what is open, as an expected failure, for the swing of 1 s too: it tries longer and longer congestions until one ends just after a trial. `TestALinkWhoseDelayVariesGetsOverCongestion` has five swings, and wants 99% of the votes after 10 or 20 s. The first gave 51% without the fix.

## Cost

See [false-proof-of-overflow](false-proof-of-overflow.md).
