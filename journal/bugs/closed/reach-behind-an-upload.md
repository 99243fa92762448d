# The audit called a true reach wrong

Not a bug of the product. The audit's trial `links` failed `stated reach` in nearly every run.

## Cause

In three records that we traced, voters stated a reach of 0.54 to 0.82 for a "truth" of 0.97. All such rounds but one node's came during an upload of two or five times the link's rate, or in the 4 s after it. The modem then drops most packets: in 24 s of the longest, the voter got none of 1,920 votes. The reach is promised as the live prefixes *that the node reaches*, so 0.97 would have been the wrong figure. The judge knew of cuts, and excused refusals in an upload, but counted all peers as in reach.

The one other node was the thin voter, which had [not found its link full](reordering-hides-a-full-link.md). That was the product's fault, and the check would still fail it.

## Change

The recorder notes the least share that the modem drops, and the judge [allows for that](../../changed-tests.md#the-stated-reach-behind-a-full-modem).

## A reach of 0.69

The check still failed once, in [a whole run](../../fault-check.md#a-whole-run-at-00e5e36d). An upload of twice the link's rate had just ended, in whose last 18 s the voter got no vote. A second after the low figure it logged that too few prefixes answer. When a node finds that, its estimate starts again from the tries that showed it, and those were made in the upload.

The judge takes the modem to drop half of the packets, so that three tries reach seven eighths of the peers. But half is only the least that it drops. In a second record every challenge was counted on both sides of two modems. In spans of 4 s of the upload 31 to 63% got through, and in five of ten spans under 40%. Three tries at 31 to 39% reach 0.67 to 0.77.

So 0.69 is a figure that the link can give, and the judge's lower bound is too high. The check is unchanged, since a lower bound would be an allowance. A true one needs a recorder that counts what each modem drops. Until then `links` can fail so by chance.

## Cost

None.
