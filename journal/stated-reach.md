# The stated reach of a node that refuses

## Problem

The [independent check](fault-check.md) of ed1be6f found two partial rounds, of 290,000, whose reach was over 15 points out. Both had held in the run before, with the same code for it, so they were chance. But a rare wrong answer is still one, and a modelled network of 60 prefixes showed both at once.

## Too low, just after a cut

A node stops on the shortest run of tries that disproves enough prefixes, and then forgets the earlier ones. That run is short, and was picked for being the worst. So a node stated 0.03 where 0.18 answered.

4,500 cuts that leave 11, 24 or 36 of 60 prefixes, once for each row. The last column is another test's 1,000 cuts, and counts errors in either direction.

| Estimate | Over 12 points too low | 15 or more | Worst | Over 10 points out at the moment of the cut |
|---|---|---|---|---|
| As it was | 208 | 131 | 27 | 29 |
| Open tries may raise it, once they are twice as many as the settled ones | 26 | 6 | 19 | 6 |
| A short run lowers it only as if it had five more answers | 6 | 2 | 17 | 5 |
| **Both** (e290cef) | 2 | 0 | 14 | 2 |
| Both, with eight answers | 0 | 0 | | 26 |

We first tried the upper end of a confidence interval (not committed). It never overshot, but 420 of the 1,000 were then too high.
We then chose five answers alone, on 2,100 cuts. An unrelated change moved the random numbers, and two of the test's own 180 cuts failed. Their open tries had already shown more than the node stated.

## Too high, at a node with clones

A node that lacks its proof surveyed with pings, which cost no signature. Its clones answer pings, and only a challenge shows that they have its key. With 24 such hosts in 60, six nodes of 60 stated over 0.72 for 0.6.

Leaving pings out of the estimate was not built: a newcomer's estimate would then lag behind its growing memory. Instead a node that is cut off, and so may give partial rounds, surveys with challenges. None of 700 nodes was then 10 points too high.
The price is [up to a fifth more challenges](changed-tests.md#the-estimate-and-the-surveys) after a heal. Neither change touches the verdict's own rule.
