# A node on a slow link that flaps never serves again

Fixed in d54bf0f. Found by a tester who checked a record of rounds against the promises.

## How it showed

With a round trip of 2.4 s, a link that failed and then flapped left a node refusing for good in 9 of 35 trials, while it counted every prefix live.

## Cause

After a short spell a proof must span 446 fresh tries. On a slow link only settled tries counted, which leaves 17.5 s, or 365 tries at the usual pace. The rest had to come from savings, which the flap had spent, and which a hopeful node never makes again.

## Fix

Once a proof spans as long as a winner keeps, waiting adds nothing, and the open tries count toward its stock too. They still prove nothing. That makes 470 at the usual pace. Afterwards all of 60 trials served in time.

## Test

`TestNodeOnASlowLinkServesAgainAfterFlaps`.

## Cost

None was seen.

## What was tried

Counting the open tries as soon as a proof held all the fresh ones. That is also true in a node's first seconds, and `TestFirstBitOfAViewIsNoProof` caught it.
