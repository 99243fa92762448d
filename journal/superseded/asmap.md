# Grouping by AS

## Problem

One address buys a whole /16, and Amazon's AS16509 touches 2,875 of the 52,140 routed /16s in the map of 2025-12-04.
A network of 50,000 nodes has about 11,000 honest prefixes, so one cloud account passes the 10% that the promises assume.

## Method

`go -C bench run ./cmd/cloudshare -asmap asmap-2025-12-04.dat -seed S`, seeds 1 to 3; ranges below are over the seeds.
These are the expected shares of an ideal sampler (group, then /24, then host, each evenly), not runs of the protocol.

- IPv4 only. One address stands for each /24.
- 50,000 honest nodes in 10,961 /16s, with crowd sizes by the rule fitted to Ethereum's nodes. The /16s are drawn evenly from
  the routed ones. All nodes of a /16 use one provider, in random /24s of it. Real nodes cluster in hosting and broadband
  ranges, so the number of honest ASes, on which every figure "by AS" depends, is an assumption.
- Tenants are the honest nodes in the cloud: as they fall (4 to 6%), or forced to 10% and 25%.
- The attacker can get an address in any /16 or /24 that the cloud announces. Not all of those are for rent, so this is an upper bound.

## What the cloud earns

| Tenants | Grouping | Honest groups | One address in each /16 (2,875) | One in each /24 (548,363) |
|---|---|---|---|---|
| 2,012–3,056 | /16 | 10,961 | 18.8–19.0% | 21.3–21.4% |
| 2,012–3,056 | AS | 2,686–2,717 | 0.02% | 0.04% |
| 5,000 | /16 | 10,961 | 16.2–16.9% | 21.8–21.9% |
| 5,000 | AS | 2,532–2,580 | 0.02% | 0.04% |
| 12,279–12,500 | /16 | 10,961 | 9.4–9.5% | 24.1% |
| 12,279–12,500 | AS | 2,151–2,185 | 0.01% | 0.05% |

With Amazon's AS14618 as well (`-cloud 16509,14618`, 4,224 /16s, seed 1), the first two rows become 25.6% and 28.7% by /16,
and 0.05% and 0.08% by AS.

## What it costs tenants

Seatings in 2 minutes, at 20 draws a second. A group gets 10,948 by /16 and 44,000–56,000 by AS: no larger crowd can be covered.
"Missed" is the expected number with no seating if none asks to be seen.

| Tenants | Grouping | Median tenant | Missed | Missed, with an attacker in each /24 |
|---|---|---|---|---|
| 2,012–3,056 | /16 | 189–842 | 0 | 0–1 |
| 2,012–3,056 | AS | 19–23 | 0–5 | 1,934–2,953 |
| 5,000 | /16 | 547–1,095 | 0 | 0 |
| 5,000 | AS | 11–12 | 108–287 | 4,816–4,825 |
| 12,279–12,500 | /16 | 782–912 | 0 | 0 |
| 12,279–12,500 | AS | 5.6–5.7 | 1,036–1,178 | 11,785–11,979 |

Those missed in a quiet network share a /24 with many others. The real protocol differs both ways: asking to be seen helps them,
while remembering four hosts for a whole AS makes its draws less even than the model's.

## The reverse risk

One address in each of many ASes that announce a single /24:

| ASes | By /16 | By AS |
|---|---|---|
| 100 | 0.7–0.8% | 3.5–3.6% |
| 300 | 2.1–2.2% | 9.9–10.0% |
| 1,000 | 6.0–6.1% | 26.9–27.1% |
| 3,000 | 13.3–13.5% | 52.5–52.8% |

The attacker need not own them: a rented server or a captured machine in each will do.

## Decision

The map is an option, off by default. It closes the cheapest attack, but leaves a quarter as many groups, lets an attacker
silence a cloud's honest tenants, and needs a file that somebody must trust and renew.

The file is checked in full at load (32 ms) and then interpreted as it is: 0.6 µs for a random IPv4 address, with no allocation
(`go test -bench . ./internal/asmap`). At 500 look-ups a second that is 0.03% of a core, so a decoded tree was not built.
