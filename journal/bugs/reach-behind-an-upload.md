# The audit called a true reach wrong

Not a bug of the product. The audit's trial `links` failed `stated reach` in nearly every run.

## Cause

In three records that we traced, voters stated a reach of 0.54 to 0.82 for a "truth" of 0.97. All such rounds but one node's came during an upload of two or five times the link's rate, or in the 4 s after it. The modem then drops most packets: in 24 s of the longest, the voter got none of 1,920 votes. The reach is promised as the live prefixes *that the node reaches*, so 0.97 would have been the wrong figure. The judge knew of cuts, and excused refusals in an upload, but counted all peers as in reach.

The one other node was the thin voter, which had [not found its link full](reordering-hides-a-full-link.md). That was the product's fault, and the check would still fail it.

## Change

The recorder notes the least share that the modem drops, and the judge [allows for that](../changed-tests.md#the-stated-reach-behind-a-full-modem).
