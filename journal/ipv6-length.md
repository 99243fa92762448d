# IPv6 counts by /28

## Problem

An ordinary first allocation is a /29, which was eight prefixes. One host with a /29 took 26% of the samples among 24 others.
The aim, with no map and no option: a /29 counts once, and a /20 gets at most 2.5% among 12,000 prefixes.

## Candidates

`go -C bench run ./cmd/cloudshare -asmap asmap-2025-12-04.dat -ipv6 -seed S`, seeds 1 to 3. The map has 45,656 ASes with public IPv6.
One honest node stands for each AS, at the start of its widest route, and the last columns count the prefixes of so many random ones.

| Length | A /29 counts | A /20 gets | ASes that could take 10% | 2.5% | The largest gets | Prefixes of 300 honest ASes | Of 3,000 | Of all |
|---|---|---|---|---|---|---|---|---|
| /32 | 8 | 25.4% | 24 | 61 | 41% | 264–289 | 2,470–2,532 | 34,292 |
| /29 | 1 | 4.1% | 0 | 18 | 8% | 253–278 | 2,317–2,372 | 25,418 |
| **/28** | 1 | 2.1% | 0 | 2 | 4% | 249–274 | 2,229–2,269 | 22,023 |
| /26 | 1 | 0.5% | 0 | 0 | 2% | 233–266 | 1,899–1,957 | 16,737 |
| /24 | 1 | 0.1% | 0 | 0 | 2% | 204–246 | 1,455–1,480 | 7,772 |

## Decision

/28, the longest that meets both aims. It costs honest IPv6 nodes 4 to 6% of their prefixes when they are in 300 ASes, and 10 to 11% in 3,000.
/26 would also hold the last two giants under 2.5%, but costs 23% in 3,000; an AS map caps those two.

Not built: counting by /32 with a cap on each /20. It would keep small neighbours apart, but needs a second rule to make a /29 count once, and so saves nothing against /29 (the second row).

The subnet stays a /48. So whoever holds a whole /32 next to a small honest network, in one /28, can take most of that prefix's samples, as a neighbour in an IPv4 /16 can.
Ranking by /32 instead would do the same to every tenant of a cloud, from a single /64.

## A wrong guess

Registries leave room around allocations, so the change looked nearly free. Over all ASes it merges a third of the /32s (34,292 to 22,023), and
most of that is already lost at /29. Only because a real network touches few of them is the cost small.
