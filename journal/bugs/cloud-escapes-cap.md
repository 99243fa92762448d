# With a map, a cloud counts in full wherever it shares a /16

Open under a floor of 60, where a provider has two prefixes and its cap is one. Mended for all higher floors. Found while measuring [map-raises-other-shares](map-raises-other-shares.md) on the real map. It came with the fix of [k6-shared-prefixes](k6-shared-prefixes.md).

## How it showed

In the simulator, 1,500 nodes in 1,000 /16s had the map of 2025-12-04. An attacker with one address in each of Amazon's /16s drew 47.9%, where the cap promises about 2%. After a first fix, a tester's 25 addresses at OVH drew 16 to 18% among 40 daemons, where those of b4fec10 gave 2.7%.

## Cause

A range went whole to one AS. A cloud has a few addresses in hundreds of other providers' ranges, and each of those was outside its cap.

## What is mended

A range goes to the AS that has most of it, except for the addresses of other capped ASes. These *guests* all share a quarter of one cap, and an AS that is a guest anywhere has three quarters for its own ranges. So no AS passes the cap, and splitting any number of ranges gains only the guests' buckets: 0.5% of the network. The tester's daemons then gave OVH 5.2 to 6.5%.

These are expected shares for one address in each /16 of a cloud, from `bench/cmd/cloudshare`, among 1,000 and 6,125 honest /16s:

| | Amazon | Microsoft | Google | OVH | A tenth of the /16s, outside capped ASes |
|---|---|---|---|---|---|
| b4fec10, which split ranges among all capped ASes | 2.0, 1.7% | 2.0, 1.7% | 2.0, 1.9% | 2.0, 2.0% | 12.0, 11.8% |
| Whole, by majority | 48.0, 13.7% | 33.1, 8.2% | 28.6, 6.9% | 30.0, 6.9% | 11.9, 11.7% |
| Whole, to the widest AS | 2.3, 1.7% | 5.0, 2.6% | 8.6, 3.4% | 14.1, 4.1% | 13.0, 12.5% |
| **With guests** | 2.0, 1.8% | 2.0, 1.7% | 1.9, 1.7% | 1.9, 1.3% | 13.3, 12.7% |

## Cost

Honest guests share those few buckets too. So a network with a map counts fewer prefixes, [can halt at the upgrade](upgrade-with-map-halts.md), and [gives everybody else more weight](map-raises-other-shares.md). In a model on the real map, so many of 100 honest /16s counted:

| Honest /16s | At random addresses: b4fec10, widest, guests | In random routes, which are mostly small: b4fec10, widest, guests |
|---|---|---|
| 40 | 87, 83, 79 | 97, 72, 47 |
| 200 | 84, 80, 73 | 96, 68, 50 |
| 1,000 | 83, 78, 74 | 96, 66, 66 |
| 6,125 | 82, 78, 78 | 96, 70, 81 |

In the two small networks of the last column a tenth of the /16s gets 18%, where it got 12 to 14%. But there one AS could get 42 to 61%, and now gets 4 to 10%.

An attacker in many /24s of guests can keep honest guests from being sampled, as it can a cloud's tenants. Among 500 simulated nodes in 400 /16s, one in each /24 of OVH drew 2.1%, and left the least sampled node 6 samples in 2 minutes, where the median had 8,573. A tenth of the /16s drew a mean of 13.0%, and 15.0% at the worst node in 2 minutes. A guest's `Prefix.AS` is 4294967295.

## What is left

A cap of one can't be divided, so an AS has one prefix of its own and that of the guests. Making the two one would merge all large providers that are a guest anywhere.

## What did not work

Giving a shared range to its widest AS, in the third row. Sending a cloud's addresses to its own buckets splits a range once for each provider in it. Giving guests a whole cap on top of each AS's own counted up to 11 more of 100 honest /16s, but doubled every cap.

## Tests

`TestACloudHasTwoPrefixesWhereTheCapIsOne` shows what is left. `TestACloudInTheRangesOfOtherLargeProvidersHasOneCap`, `TestACloudIsCappedInOtherProvidersRanges` and `TestNoASPassesItsCapAndNoRangesGainMuchOnTheRealMap` hold the rest.
