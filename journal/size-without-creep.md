# A size that does not creep

It amends [one-size.md](one-size.md) and the last parts of [one-test.md](one-test.md#a-size-and-its-range).

## The problem

A node kept the largest low end of any 3 minutes' counts, at 2.5 standard errors, and added what the counts left open. Both are maxima of noise. With a tenth of the memory dead, [a node of 12 hours went by 103%](bugs/closed/size-creeps.md). A loss of 24% with churn leaves only a point over the line, and the line only 0.3 for a size that is too low.

## The rule

The counts of up to 3 hours are pooled, back to the last change. A change is where two parts of the run differ most, if that is by 4 standard errors.

- The node keeps for good only the mean less 6 errors, which luck never takes over the truth. That bounds what a slow loss can erode.
- It goes by the mean. A later mean replaces that if it is about as sure and not clearly lower, or if even its low end is higher.
- A floor is for a size too, and peers state one. Until its mean is 3.5 errors over both, the node goes by them. Once it is, it adds 2 errors. So under a right floor a young node's luck costs no depth, and under an outgrown one it costs no margin.

The memory already had a low end and a part to add, so its format is unchanged.

## What failed

| Try | What happened |
|---|---|
| The longest run whose mean agrees with each shorter one's | After a growth it took in old counts until they made 4 errors. 49 of 1,000 young nodes went by 4% too little |
| A mean replaces the last whenever its low end is a record | A node that restarted hourly had a record at 4.7 errors, and kept 101.4% |
| The error is read from the stored range alone | A mean that is low by luck narrows the range, and no count then seems as sure. Sizes stuck at 98.6% |

## Figures

Counts are normal, from 20 answers a second among 1,000 live prefixes.

| Of the memory answer | Age | A tenth are under; a fifth are over |
|---|---|---|
| 90% | 150 s | Within 990; 1,010 |
| 40% | 150 s | Within 980; 1,020 |
| 40% | An hour | Within 995; 1,005 |
| 90% | A day | Within 998; 1,002 |

Under a right floor no node went by over 100.5% at any time in a week, with lives of 10 minutes or more. Of 70 real cores among 21 to 12,000 prefixes, at ages of up to 3 hours and with a tenth dead, 69 served every round of 10 minutes at 24.8% lost, and one 77%.

## What it costs

- A growth of 2% shows in about 5 minutes, and one of 30% a day is followed up to 1.2% behind.
- A floor that is outgrown by under 3.5 errors passes for right: 3% in a node's first minute, and 0.4% after an hour. Its peers' sizes cover that.
- A young node that alone knows of a larger network bears about two points less.
- A size that had crept under an earlier release stays until the timer lowers it.
