# Bursts at under 1,000 queries a second are shed

Open. Found by a tester of the polls.

A tenth were, of 450 twice a second. A prefix's share goes by what its own burst has left in the bucket.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It applies that share only while over 1,000 a second come. With it, the case passed on real daemons.

`TestBurstsUnderTheOpenRateAreAnswered` shows the cause.
