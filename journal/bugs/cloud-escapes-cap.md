# With a map, a cloud counts in full wherever it shares a /16

Open in part: a cloud can have the caps of several wider providers. Found while measuring [map-raises-other-shares](map-raises-other-shares.md) on the real map. It came with the fix of [k6-shared-prefixes](k6-shared-prefixes.md).

## How it showed

In the simulator, 1,500 nodes in 1,000 /16s had the map of 2025-12-04. An attacker with one address in each of Amazon's /16s drew 47.9%, where the cap promises about 2%.

## Cause

A range went to the AS that had over half of it. Amazon has less than that of some 700 /16s, and each of those was a prefix. No test tried the real map on a cloud.

## What is mended

A shared range goes whole to the AS that is in the most ranges, and an AS is capped for all that it is in. A map still only merges. The same attacker then drew 2.3%. These are expected shares for one address in each /16 of a cloud, from `bench/cmd/cloudshare`, among 1,000 and 6,125 honest /16s:

| | Amazon | Microsoft | Google | OVH | A tenth of the /16s, outside capped ASes |
|---|---|---|---|---|---|
| b4fec10, which split ranges | 2.0, 1.7% | 2.0, 1.7% | 2.0, 1.9% | 2.0, 2.0% | 12.0, 11.8% |
| By majority | 48.0, 13.7% | 33.1, 8.2% | 28.6, 6.9% | 30.0, 6.9% | 11.9, 11.7% |
| To the widest AS | 2.3, 1.7% | 5.0, 2.6% | 8.6, 3.4% | 14.1, 4.1% | 13.0, 12.5% |

## Cost

A cloud's neighbours in a /16 share its cap. So a network with a map counts fewer prefixes, and halts at the upgrade unless its floor has followed. That is 2 to 10% fewer if its nodes are at random addresses, and up to a third if they are in random routes: a tester's 40 daemons counted 28 where b4fec10 had 39, and all halted. Everybody else gains that weight: attackers in a tenth of the /16s drew a mean of 12.6% where they had 11.7%, and 15.0% at the worst node in 2 minutes where they had 13.8%.

## What is left

A tester showed this on daemons with the real map: among 40 honest nodes, 25 addresses at OVH drew 16 to 18%, where nodes of b4fec10 gave 2.7%. So it is a regression, and the price of [k6-shared-prefixes](k6-shared-prefixes.md), which gave 40%.

A smaller cloud's addresses lie in the ranges of several wider ASes, and in each one's buckets. Sending them to its own would split those ranges again. Letting only ASes that hold many ranges by majority take shared ones, or only those with very many shared ones, changed the last column by under 0.2 points and left OVH at 13 to 15%.

## Tests

`TestACloudInTheRangesOfTwoWiderProvidersHasBothCaps` shows what is left. `TestACloudIsCappedInOtherProvidersRanges` and `TestAllOfAmazonIsCappedOnTheRealMap` hold the rest.
