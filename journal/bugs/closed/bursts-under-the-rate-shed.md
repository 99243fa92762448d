# Bursts at under 1,000 queries a second were shed

Fixed. Found by a tester of the polls.

A tenth were, of 450 twice a second. A prefix's share of the open rate went by what its own burst had left in the bucket.

That share now applies only for 4 s after more than 1,000 a second have come, served or not. A real daemon answers all 21,600. The cost is that a flood's first second is not shared out evenly.

`TestBurstsUnderTheOpenRateAreAnswered` failed without the fix.
