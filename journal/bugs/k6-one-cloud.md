# Without an AS map, four cloud ranges get 22%

Open. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

An attacker rented one address in each /16 of four /10s, among 1,000 honest prefixes, and drew 22%.

## Cause

Each /16 is a prefix, and the map is off by default.

## What was tried

We worked out a cap on each /10, like that on an AS. The Ethereum data has only counts for each /16, and not where they lie. So honest prefixes were placed at random among the routed /16s of the asmap-data map of 2025-12-04, with none or 30% of them in eight clouds' ASes. These are expected counts for one placement, not runs of nodes:

| Honest /16s | Their count falls by | Four /10s get | 256 of Amazon's /16s, at random, get |
|---|---|---|---|
| 100 | 2 to 2.5% | 7.6% | 59% |
| 1,000 | 3 to 4% | 7.4% | 20% |
| 6,125 | 0 | 4.0% | 4.0% |

It stops the tester's layout, and not the same rent at the same provider. It also takes margin from every floor in use, and nodes of two releases would count differently. So it was not built. Scattered /16s of one provider look like as many providers, so only a map can help, and the `asmap` setting gives 2%.

## Left to try

A second reader holds that this shows a cost, and not that no fix exists: the cap on each /10 does mend the case of a few ranges.

## Test

`TestWithoutAMapFourRangesOfOneCloudCountAsManyPrefixes`.
