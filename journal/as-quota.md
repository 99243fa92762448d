# A quota for each AS

## Problem

A node without a map gave four /10s of one provider [22%](bugs/closed/k6-one-cloud.md). A node with one sorted a large AS's ranges into [buckets](as-cap.md), each of which was a prefix. But a /16 and an AS overlap, so one key can't say both "each /16 once" and "each AS capped". Every rule for a shared /16 broke one of them, and the last, with its guests, left four open bugs: [38% for a small AS](bugs/closed/cloud-escapes-cap.md), [15% for a tenth of the /16s](bugs/closed/map-raises-other-shares.md), and halts [in small networks](bugs/closed/guests-under-eight.md) and [at the upgrade](bugs/closed/upgrade-with-map-halts.md). We had written that no rule keeps both the cap and 15%. That was true only of groupings.

## The two caps in turn

The memory is keyed by plain prefix. A draw picks a prefix, and then a quota may skip it for the AS of its hosts. A model of an ideal quota, on the map of 2025-12-04 and 20 networks in random routes, gave these for buckets and then for the quota:

| Honest /16s | 40 | 200 | 1,000 |
|---|---|---|---|
| Counted, of 100 | 68; 97 | 63; 99 | 63; 100 |
| A tenth of the /16s, % | 14.3; 10.3 | 15.0; 10.1 | 15.0; 10.0 |
| The worst AS tried, % | 38.6; 3.0 | 11.5; 2.3 | 2.5; 2.2 |
| Every AS in the ten most shared /16s, % | 30.2; 20.6 | 8.2; 4.8 | 2.0; 1.0 |

[Results](earlier-figures.md#as-maps-as-of-091) has the product's figures. On four daemons, the attacker in four /10s now gets a mean of 2.0% with a map, and 21.4% without.

## Token buckets or weights

The first design gave each AS a token bucket that earns cap / remembered at each try and holds four. A skipped draw would count as unanswered. The one that won gives each prefix of an AS a weight, so that they add up to the cap, and draws again at once when one is skipped. The meter is told the sum of the weights, in place of the number of prefixes.

5371e2f0 has a model of the buckets, which was not built into the node. Both have the same cap here, and each cell is for random routes and then random addresses.

| 40 honest /16s | Token buckets | **Weights** |
|---|---|---|
| They count for | 35.4; 31.2 | 38.7; 33.8 |
| A tenth of the /16s | 11.2; 12.5% | 10.3; 11.6% |
| Amazon, in the first 5 minutes | 4.9; 5.4% | 2.8; 3.4%, in one network of each kind |
| Tries that stand, beside Amazon | 1.4; 1.3% | All |

A bucket skips honest draws that come close together by chance, and its four saved tokens are many where so few draws stand. The last row decides: 40 tries a second would give half a seat, and the node would take its memory for dead. Among 1,000 it is still only a quarter. Weights have no state to save up, and they depend on nothing that happens after the draw.

## Where the cap comes from

The first design took it from the local file, to end the loop between floor, cap and count. But a local file is seldom replaced, and a cap that a network has outgrown squeezes honest providers. Under the cap of a first floor of 32, a tenth of the /16s gets 12.6 or 18.6% of a network of 1,000, and 17.4 or 31.3% of one of 10,000 (5371e2f0).

So the cap is a fortieth of what the node requires, which follows both the published floor and the usual size. The loop remains, and is tame: the cap moves smoothly, nothing is regrouped, and the count grows less than in proportion to it. So a network that meets one requirement meets every lower one. `publish` still counts under the cap that a floor would bring.

The least cap was first 1.25. That gave one AS 4.1% in the worst of 20 networks of 40 at random addresses. It is now 10/9, which gives 3.7%, and moves a tenth of the /16s from 11.3 to 11.5%.

## What the model did not show

- **Rounds.** A round holds each prefix once. Among 40 honest prefixes a cloud's 13 seats are all in different ones, so by arithmetic a round of 50 would give it a fifth or more. Before rounds were limited, Amazon had 4.0% of rounds of 20 in the simulator, where its draws were 3.1%. A round now holds no more peers of an AS than the cap.
- **Contests** pass a seat on inside a prefix, which would let a cloud into its neighbours' seats. They now stay inside one AS.
- **Dead addresses** in an honest AS would spread its weight thin. Its proven prefixes come first, up to nine tenths of the cap.
- **A shared prefix** has four places, and a cloud that took them all would take the prefix off the count. A capped AS's second subnet now loses its place first.
- **The census** counted a small network's prefixes one by one, and would have found hundreds of the cloud's. It estimates if a capped AS was drawn.
- **CPU.** Beside Amazon, a draw among 40 takes about 70 picks. Working out weights at each was a third of the simulator's time, 0.4 ms a second for a node, so they are now kept for each AS.

A first simulation gave the attacker 6.4%. It had placed fakes anywhere in the cloud's /24s, and some fell outside the cloud's routes. That was the test's mistake, but it shows what an old map costs.

## What it costs

Tenants share their cloud's cap with an attacker there. Among 40 nodes that is one draw in over 2 minutes for each of 2,875 prefixes, and the longest wait was 9 minutes. No rule can do better without telling tenants from the attacker.

No usual size is converted for a map any more. A first map that takes over a fifth of the count stops a node whose floor is not confirmed.

## A network must choose

No default map can be shipped, since whoever writes it decides who counts. So `network init` and `sign` make a new public network state its choice. The key is `asmap-sha256`, and not a value of `asmap`, because earlier releases pass over an unknown key in a signed file, and would look for a map named "none".

`sign` knows a first file only by its serial of 1. Refusing every file without the key would have stopped the timers of networks in use. So a first file that is written by hand with a later serial escapes, as does a node that has no file. The census tells both what is at stake.

## A second reading

A reader who had not written the quota found two faults.

**A round's limit gave others more.** It was the cap rounded down, so a cap of 1.975 let in one peer of each provider. Where each honest provider had two of 98 prefixes, attackers in 9 ASes of their own got 10.3% of rounds of 20, 14.3% of rounds of 50, and 15.8% of rounds of 200. Now at most a quarter is rounded away, and they get 9.1 to 9.4%. A cloud's share of such rounds rises to 3.0% among 64. Always rounding up would give it two of 42.

**A cloud was bait.** An audit rests on attackers having few live prefixes to name, and the quota let a cloud name 2,875. So its lists passed with a fifth or a third of dead addresses, which weigh in full. Those in honest ASes also thinned the weight of hosts that were not yet proven. Now a capped AS's hosts are no news, and are audited apart from all others. These are the slowest cold starts among 36 modelled ones, with seven of eight seeds in the cloud:

| Honest prefixes | 40 | 200 | 1,000 |
|---|---|---|---|
| Dead addresses in no AS: before; now | 91; 8 s | 90; 9 s | 52; 18 s |
| In the honest ASes | 345; 8 s | 106; 9 s | 52; 18 s |
| In the cloud's /16s, but outside its AS | 97; 8 s | 66; 9 s | 47; 17 s |

The cloud's share stayed under 3% even before. Dead addresses that do get in can still take a tenth of a full AS's cap until they are drawn, which the floor bounds as it does any hidden prefixes.

**What held.** On fresh seeds in the simulator, Amazon got 2.7 to 3.4% of 40 nodes before these fixes, and 2.0 to 2.9% of 45 to 1,000 after them. Every node served within 48 s, at 80 samples a second. A tenth of the /16s has little room at random addresses: its mean over eight networks was 11.5% among 45, 11.7% among 63 and 11.5% among 81, and single networks reached 12.5%. With half of the honest prefixes on standby a modelled cloud got 3.1% of 40, and at 20 rounds a second 2.6%. Four clouds that fell silent together stopped nobody.

Sixteen daemons of dc743fb with the real map were upgraded one by one, among 200 prefixes and beside Amazon. None refused but for 8 s at its own restart, the count went from 134 to about 200, and three censuses agreed.

**What halts.** The old rules left small providers uncapped, so 74 nodes at 37 of them met a floor of 60, and now count 55. No rule keeps that and the 4% too, so the changelog has publishers try one node first. The runbook for a first map avoids the halt, since its publication confirms the floor. But its first step failed in a network that had chosen "none", and was rewritten.

**The changed tests** went with the buckets, or expect what the quota must give. Nothing was left to show that a running node's cap follows what it requires, or that a lower floor never halts a network through its lower cap. Both have tests again.
