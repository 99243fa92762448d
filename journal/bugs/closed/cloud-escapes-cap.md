# With a map, a cloud counts in full wherever it shares a /16

Fixed by [a quota for each AS](../../as-quota.md), which has no exception for a small one. What follows is about the buckets that it replaced. Found while measuring [map-raises-other-shares](map-raises-other-shares.md) on the real map. It came with the fix of [k6-shared-prefixes](k6-shared-prefixes.md).

## How it showed

In the simulator, 1,500 nodes in 1,000 /16s had the map of 2025-12-04. An attacker with one address in each of Amazon's /16s drew 47.9%, where the cap promises about 2%. After a first fix, a tester's 25 addresses at OVH drew 16 to 18% among 40 daemons, where those of b4fec10 gave 2.7%.

## Cause

A range went whole to one AS. A cloud has a few addresses in hundreds of other providers' ranges, and each of those was outside its cap.

## What is mended

A range goes to the AS that has most of it, except for the addresses of other capped ASes that are in over 16 ranges. These *guests* all share a quarter of one cap, and an AS that is a guest anywhere has three quarters for its own ranges. So no such AS passes the cap, and splitting any number of ranges gains only the guests' buckets: 0.5% of the network. The tester's daemons then gave OVH 5.1 to 5.9%.

These are expected shares for one address in each /16 of a cloud, from `bench/cmd/cloudshare`, among 1,000 and 6,125 honest /16s:

| | Amazon | Microsoft | Google | OVH | A tenth of the /16s, outside capped ASes |
|---|---|---|---|---|---|
| b4fec10, which split ranges among all capped ASes | 2.0, 1.7% | 2.0, 1.7% | 2.0, 1.9% | 2.0, 2.0% | 12.0, 11.8% |
| Whole, by majority | 48.0, 13.7% | 33.1, 8.2% | 28.6, 6.9% | 30.0, 6.9% | 11.9, 11.7% |
| Whole, to the widest AS | 2.3, 1.7% | 5.0, 2.6% | 8.6, 3.4% | 14.1, 4.1% | 13.0, 12.5% |
| With guests of any size | 2.0, 1.8% | 2.0, 1.7% | 1.9, 1.7% | 1.9, 1.3% | 13.3, 12.7% |

## Cost

Honest guests share those few buckets too. So a network with a map counts fewer prefixes, [can halt at the upgrade](upgrade-with-map-halts.md) or [count under eight](guests-under-eight.md), and [gives everybody else more weight](map-raises-other-shares.md).

A tester modelled these rules on the real map, for IPv4, under a floor of four fifths of the count. Each cell is for networks of 40, 200 and 1,000 honest /16s. The worst AS has one address in each of its /16s.

| Rule | Count, of 100 /16s | A tenth of the /16s, % | The worst AS, % | OVH, % |
|---|---|---|---|---|
| *At random addresses* | | | | |
| Guests of any size | 76, 66, 71 | 12.7, 14.4, 13.6 | 6.5, 2.3, 2.0 | 6.3, 2.2, 2.0 |
| Whole, to the widest AS | 82, 75, 75 | 11.9, 12.8, 12.9 | 69.7, 42.0, 21.3 | 52.0, 35.6, 19.6 |
| **Guests in over 16 ranges** | 81, 70, 71 | 12.0, 13.8, 13.5 | 34.4, 10.6, 2.2 | 6.0, 2.1, 1.9 |
| Over 32 | 83, 71, 74 | 11.8, 13.5, 13.1 | 49.1, 18.1, 4.0 | 5.9, 2.1, 2.0 |
| Over 64 | 84, 72, 75 | 11.7, 13.3, 12.9 | 64.6, 30.0, 7.6 | 5.8, 2.0, 2.0 |
| Over 128 | 85, 73, 76 | 11.6, 13.2, 12.8 | 76.7, 42.8, 13.2 | 5.7, 2.0, 2.0 |
| Over 16, and a range goes to its widest AS | 78, 65, 65 | 12.5, 14.6, 14.6 | 33.2, 11.6, 2.4 | 6.2, 2.3, 2.0 |
| *In random routes, which are mostly small* | | | | |
| Guests of any size | 43, 38, 60 | 20.4, 22.8, 15.6 | 11.6, 2.7, 2.0 | 10.9, 2.6, 2.0 |
| Whole, to the widest AS | 68, 63, 60 | 14.1, 15.1, 15.7 | 83.4, 51.5, 25.5 | 66.4, 44.8, 22.7 |
| **Guests in over 16 ranges** | 67, 63, 64 | 14.2, 15.0, 14.9 | 38.3, 11.5, 2.5 | 7.2, 2.4, 2.0 |
| Over 32 | 74, 70, 71 | 13.0, 13.7, 13.6 | 50.3, 18.1, 4.2 | 6.5, 2.1, 2.0 |
| Over 64 | 82, 76, 76 | 12.0, 12.8, 12.7 | 63.9, 29.2, 7.5 | 6.0, 2.0, 1.9 |
| Over 128 | 85, 80, 80 | 11.5, 12.2, 12.1 | 75.4, 41.1, 12.6 | 5.7, 1.9, 2.0 |
| Over 16, and a range goes to its widest AS | 52, 37, 40 | 17.5, 22.9, 21.8 | 48.4, 17.1, 4.0 | 9.1, 2.6, 2.0 |

No rule keeps both the cap and 15% for a tenth of the /16s. The second promise was put first, and 16 is the lowest limit tried that keeps it. The rule that lost is the commit "Cap a cloud in other providers' ranges, and convert the last release's usual size". On daemons, four of 44 /16s drew 17.4 to 18.0% under that, and now draw 11.2 to 12.3%.

An attacker in many /24s of guests can keep honest guests from being sampled, as it can a cloud's tenants. With guests of any size, among 500 simulated nodes in 400 /16s, one in each /24 of OVH drew 2.1%, and left the least sampled node 6 samples in 2 minutes, where the median had 8,573. A tenth of the /16s drew a mean of 13.0%, and 15.0% at the worst node in 2 minutes. A guest's `Prefix.AS` is 4294967295.

## What is left

A small AS's addresses go with their ranges, so a renter there can have up to 16 prefixes. By the table that is up to 38% among 40 honest /16s, 11.5% among 200 and 2.5% among 1,000. b4fec10 capped such an AS too, but [split ranges without bound](k6-shared-prefixes.md).

A cap of one can't be divided, so a larger AS has one prefix of its own and that of the guests. Making the two one would merge all large providers that are a guest anywhere.

## What did not work

Giving a shared range to its widest AS, in the third row. Sending a cloud's addresses to its own buckets splits a range once for each provider in it. Giving guests a whole cap on top of each AS's own counted up to 11 more of 100 honest /16s, but doubled every cap.

## Tests

`TestOnTheRealMapNoASGetsOver4PercentAndATenthOfTheRangesNotOver12`, `TestNoASPassesItsCapAndThePopulationIsWhatIsDrawn` and `TestContestsDoNotTakeACloudPastItsCap`.
