# A map caps an AS

The cap stays, but [a quota](as-quota.md) has replaced the buckets. dc743fb is the last release that has them.

## Problem

Counting an AS once ([asmap.md](superseded/asmap.md)) stopped a cloud, but 300 small ASes then took 10%, and an attacker in a cloud left 96% of its honest tenants unseated.

## Candidates

`go -C bench run ./cmd/cloudshare -asmap asmap-2025-12-04.dat -seed S`, seeds 1 to 3: an ideal sampler, 50,000 nodes in 10,961 /16s, about 2,200 of them at Amazon.
At dc743fb the command computes all four rows. `a150881` has the last as the product's rule.

| Grouping | Honest groups | Amazon's /16s | Its /24s | 300 small ASes | Each AS in the 10 most shared /16s | Tenants unseated, attacker in each /24 |
|---|---|---|---|---|---|---|
| No map | 10,961 | 18.8–18.9% | 21.3% | 2.1–2.2% | 0.09% | 0 |
| **Only ASes that span more than the cap go into buckets** | 9,150–9,200 | 1.5% | 2.0% | 2.6–2.7% | 0.95% | 359–440 |
| Every AS goes into buckets | 9,080–9,110 | 1.5% | 2.1% | 3.2% | **19.6%** | 352–434 |
| Every AS counts once | 2,640–2,730 | 0.02% | 0.04% | 9.9–10.2% | 41–42% | 2,023–2,351 |

The plan was the third row. But hashing every AS's ranges also *splits* each /16 among its ASes, and ten brokers' /16s hold 2,232 of them: ten prefixes became a fifth of the network.
Leaving small ASes in their /16s avoids that, and leaves most keys as they were. It takes one walk over the map, 0.17 s.

Large ASes still split a /16. That matters under a small floor, where most hosting ASes are "large": at 1,000 nodes the same attack gets 43%, against 1.2% without a map. We accept it, since it takes an address in
hundreds of ASes that each span 14 /16s or more, and those would buy as many /16s anyway. Giving each /16 to its largest AS was not built: it would let a cloud's tenants into other ASes' buckets, past the cap.

## The size of the cap

A fixed 220 is 2% of the target network, but a fifth of one with 900 prefixes. The floor is the one size that all nodes share and no attacker moves, so the cap is 3% of it.
The price is that a new floor regroups the memory, and that the floor's unit depends a little on the floor.

## What it costs

An attacker in a tenth of the /16s, placed at random, gets 9.6%: it falls into capped ASes as often as honest nodes do. That first figure looked like a free cap.
One that avoids them gets **11.7%**, or 12.3% if a tenth of the honest nodes are Amazon's tenants, and 14.7% if a quarter are.

## The real protocol

`cloudshare -nodes N -prefixes 11000 -sim ATTACK`, one run each: 3 minutes, the last 2 measured, a tenfold flood and no churn. That has the target's prefixes, but a quarter of its nodes.

| Attack | Nodes | Core | Ideal | Mean share | Worst node, 2 minutes | Tenants unsampled | The least and the median tenant's samples |
|---|---|---|---|---|---|---|---|
| Amazon's /16s, no map | 12,000 | `b1d15b9` | 19.3% | 20.3% | 23.3% | 0 of 503 | 615, 2,488 |
| Amazon's /16s | 12,000 | `103c9c1` | 1.7% | 2.0% | 3.2% | 0 of 503 | 51, 109 |
| Amazon's /24s | 12,000 | `b1d15b9` | 2.0% | 2.0% | 3.3% | 0 of 503 | 18, 50 |
| 300 small ASes | 14,000 | `5fd7204` | 2.7% | 2.9% | 4.3% | 0 of 611 | 153, 4,293 |
| A tenth of the /16s, outside capped ASes | 12,000 | `b1d15b9` | 11.5% | 11.6% | 14.4% | 0 of 503 | 733, 4,292 |

With an attacker in every /24 a tenant's due is about 4 samples, and the median one got 50. We did not find out why, or whether it lasts beyond 3 minutes; the docs promise only the model's figure.
The first row was run on `103c9c1` too. Nearly every node then still refused after 60 s, and the mean was 22.5%.

## Lookups

Every address in every list is now looked up, and that was over a third of a capped simulation's time. A table of where the map's program stands after an IPv4 address's first 14 bits
costs 192 KiB, and cut a lookup from 600 to 120 ns.
