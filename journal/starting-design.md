# The starting design

These choices were made before any code. **Every figure on this page is from a coarse model**: one-second steps, no packets, one run each, 50,000 nodes in 12,000
prefixes, 160 slots, a hundredfold flood and 3% churn a minute.

## Problem

BASALT reseeds a slot and then refills it from its view and from whatever it hears next. A flood delivers every hostile prefix at once, and honest ones trickle in.
Reseeding slowly is no way out, because the worst of 50,000 nodes needs thousands of independent draws in five minutes to stay under 15%.

| Sampler | Draws a second | Mean hostile | Worst node | Challenges a second |
|---|---|---|---|---|
| Admit by frequency | 20 | 99.7% | 100% | |
| BASALT by /16, no hit counts | 20 | 100% | 100% | |
| Prefix memory | 10 | 10.8% | 13.6% | 15 |
| Prefix memory | 20 | 10.7% | 12.8% | 27 |
| Prefix memory | 40 | 10.7% | 12.0% | 50 |
| Prefix memory | 80 | 10.7% | 11.6% | 94 |

## Choices

| Choice | Because, in the model |
|---|---|
| Rank a reseeded slot against a memory of all prefixes | The table above. |
| Rank /16s directly, not /8s first | An attacker in empty /8s got a third of the samples with a tenth of the /16s. |
| 20 draws a second | A one-core virtual host with 50 bare processes was 24–51% busy at 20 handshakes a second each, 51–96% at 40, and saturated at 80. (Measured, not modelled.) |
| Judge replies | 27 challenges a second, not 37. |
| Relay recent callers | The unluckiest hundredth of nodes got 0.34 of their prefix's mean, not 0.10. |
| Ask to be seen | Of 1,500 nodes in one prefix, 42 starved without it and none with it. Of 5,000, 401 still did. |
| Refuse under two thirds of the usual reach | An even split gave 20% hostile to those who served. |

## What became of them

All of those stand. These parts of the starting design were replaced:

| Planned | Built | See |
|---|---|---|
| A prefix's hosts kept by a rotating secret rank | One proven host, and three places for the latest hearsay | [evenness.md](superseded/evenness.md) |
| A beggar is preferred at the next draw of its prefix | It gets one sample of a slot that its prefix holds now | [evenness.md](superseded/evenness.md) |
| Each crawl has its own room for hearsay, and ends by a spot check | One memory; every reply is audited before it enters | [admitting-tips.md](admitting-tips.md) |
| A caller is called back before it is relayed | Its cookie is the proof, and it checks its own reachability | [reachability.md](reachability.md) |

The model's verdict on BASALT was too harsh: with thousands of slots it resists the flood at the sizes that we could run ([baselines.md](baselines.md)).
Its mean of 10.7% was too high for the built protocol, which spreads newcomers faster.
